# In a large search box, a recovery got every replica stopped for its memory

**Found by** an independent test of clients' records, on separate processes: with 57,760 tiles, three leaders in turn exceeded 2 MB.

**Cause.** The feed keeps no row for a tile of version 0. In a later epoch a blank tile has a higher version, so each got a row and a view.

**Fix.** The feed tests the count of deltas, without the epoch. A tile of which the tablet holds a view has a row anyway, so the tablet
still learns the epoch. The same script then peaked at 1.09 MB, against 0.93 MB before the fault.

**Cost.** The tablet keeps version 0 for a blank tile. If a recovery loses all of a tile's deltas and the tablet is wiped too, that
version is below the one that a program has seen, until the tile is mapped again.

**A regression.** A priority region gives its tiles rows, so its blank tiles still reached the tablet with their epoch. Another independent test
then wiped the tablet, and 61 of 72 versions fell to 0. A blank tile now counts as version 0 in a row too, and that script saw none fall.
The cost above stays, as an expected failure. The tablet could report its shard's epoch for every blank tile instead. That was not tried,
since the page and programs take version 0 to mean unmapped.

**Test.** `tests/nodes/test_feed_after_recovery.py`.
