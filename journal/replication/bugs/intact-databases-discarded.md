# Nodes erased or set aside intact databases after an error that was no damage

Four independent tests (storage, operator's tools, connectors, clients) each found a part of this.

| Trigger | Result |
|---|---|
| One `pread` fails with EIO on each replica of a host | Each overwrote its database. All acknowledged deltas were gone |
| A start without write permission | Every database became `.damaged`, with no message |
| The tablet starts on a full disk, or on a later format | Its map became `.damaged`, and every tile fell to version 0 |

## Cause

Three places each decided from an error code or an exception type that a file was damaged. No code proves that. SQLite turns EIO
inside a statement into `SQLITE_CORRUPT`, and gives `SQLITE_READONLY` both for a file mode and for a damaged header byte.

## Fix

`replication/storage/failures.py` decides for every database. It copies the pages to memory with the backup API, which reports a
failed read as `SQLITE_IOERR`, and runs the caller's check on the copy. Only a check that fails there is damage.

| Option | Verdict |
|---|---|
| Act when the integrity check fails several times | Not built: a disk that fails for a few seconds fails all of them |
| Read the file with `open()` and look at `errno` | Not built: closing that descriptor drops the process's POSIX locks, and it misses the WAL |
| Check a copy in memory | Chosen |

A damaged database is never erased now. It is renamed, with a message, and the log records that pass their checksums go into the
new one, as lost state. `node` and `run_node` refuse a missing permission and a later format before any node starts. Every other
failure is retried each second. The tablet's format version has a checksum, as the replica's had.

The tests replace SQLite's system calls through `xSetSystemCall`, and fail each call of a restart in turn. That found another
bug: after one failed write, a follower reported that it could not store, and the leader of an idle shard never asked again. The
shard stayed on two copies for the 200 s that were observed. The follower now says when it can store again.

## Cost and limits

- The renamed file keeps its flash, where an erased one did not. A replica that was over half full may not catch up, and is then replaced.
- The copy takes as much memory as the file, after a suspicious error only. The memory limit does not count it; a real chip would
  have its flash driver report the error instead.
- A sector that always fails is never proven damage. Its replica stays down, and is replaced.
- Nothing is copied from a file whose header, schema or owner record is damaged.
- `xSetSystemCall` cannot replace `fsync`. The tests fail the writes of a commit instead, or the whole `sync`.

Tests: `tests/replication/storage/test_disk_call_errors.py`, `test_each_disk_call_may_fail` in `tests/nodes/tablet/test_storage.py`, and
`tests/runtime/files/test_node_files.py`.
