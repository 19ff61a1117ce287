# After a large collapse, new markers got no copy for over a minute, and a wipe lost them

**Found by** an independent test of the tablet's fixes, on real processes. Copies took 60 to 78 s instead of 2 s, and a wipe lost 4 of 11 victims.

**Cause.** A regression of backing up the changed cells. They shared one set and one digest with the markers. Pages went in the order
of insertion, and each mismatch of the digest stopped all writes for a full read.

**Fix.** Markers and the node's own records are two sets, each with its digest and its messages. Markers have the higher priority.

**Cost.** One more field in both messages, and a second summary every 5 s from a holder of both sets; not measured.

**Test.** `test_marker_does_not_wait_for_the_records_of_a_large_collapse`, which failed before.
