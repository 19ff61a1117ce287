# `collect` changed the marker file of a killed tablet, or refused a read-only copy

**Found by** an independent test of the clients' records, which killed the tablet's host inside a marker write. `export` of the read-only copy ended in a traceback. No marker was lost.

**Cause.** SQLite rolls a hot journal back before it reads, and so writes to the file.

**Fix.** If the journal is not empty and no writer holds the directory's lock, a reader works on a temporary copy of both files. The next write rolls the original back.

**Cost.** Until that write, each read copies the file; not timed. Without room for the copy, the file itself is read as before.

**Test:** `tests/viewer/test_interrupted_marker_write.py`.
