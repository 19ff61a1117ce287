# Out of range, a scout shed new surface while it kept cached bases

**Found by** `test_scout_returns_with_full_memory_and_delivers_all_that_it_kept`, which failed once other changes had shifted its writes.

**Cause.** Before it sheds, a scout evicts what it knows of the map, but it never evicted the coded bases of its writes, up to 48 kB.
With 750 kB of memory they took all the room, and it returned from 75 s out of range without a buffered tile.

**Fix.** Without a link, the bases go before any sample. They can be read again.

**Cost.** A whole view instead of a difference for those tiles, only after a scout's memory was full; not measured.
