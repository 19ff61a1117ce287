# Two seconds of a full disk ended the tablet and its page

An independent test of the clients limited the tablet's file size for two seconds. The tablet was stopped, and no page answered for
the rest of the mission.

## Cause

`MapWriter` raised every failed write, and the driver stops a node that raises. A full file system would also have stopped every
other node of the host, at its next line of history or telemetry.

## Fix

- Views wait in memory until a commit of them has succeeded, and each tick tries again. While that fails, only the newest view of
  each tile is kept, so memory and the cost of an attempt are bounded by the map. The tablet confirms no pose report meanwhile, and
  is not drained.
- The page shows only committed views, so it stays on the stored map. The database cannot say that it is full, so the cause travels
  with the mission time through the server's pipe, to `storage_failure` in `/api/status` and a banner.
- `LineWriter` keeps lines that it could not write, and writes them again at the same offset. Truncating the partial write was
  rejected, since a reader that follows the file may have passed it. A node's frames wait for its history, as the audit requires.
- SQLite needs 32 kB for its WAL index before it reads. A tablet that cannot open its file at first did not start, and so had no page. It now
  starts, drops all messages, and tries again each second. Its server reads a copy in memory, taken without locks, since no writer can exist
  without that index. That disk may be old, so programs need `accepts_rollback=true`.

Serving the unsynced views from memory was rejected: a crash would take back versions that a client has seen.

## Cost

The map is frozen while the disk is full, and the scouts and the tablet of that host send nothing. The time slider lacks the views
that were superseded meanwhile.

Tests: `test_swarm_outlasts_a_full_host_disk` and `test_tablet_that_cannot_open_its_disk_starts_once_it_can` in
`tests/nodes/tablet/test_storage.py`, `tests/runtime/files/test_line_files.py`, `tests/viewer/restart/test_full_disk.py` and `tests/viewer/page/test_storage_banner.py`.
