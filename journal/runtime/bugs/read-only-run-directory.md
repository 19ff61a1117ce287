# A write-protected run was unreadable, and reported as lost data

Independent tests of the operator's tools and of the connectors protected a host's directory. `export` failed, and `audit`
reported 499 and 620 violations.

**Cause.** SQLite opens a WAL database with `mode=ro` only if `-wal` and `-shm` exist or can be created. The audit took the error
for damage, and `collect` copied the protection.

**Fix.** In a directory that is not writable, `connect_read_only` uses `immutable=1` if there is no WAL. That alone, as first
suggested, misses a backup with a WAL and no `-shm`, where it would hide the last commits. That case uses the `unix-none` VFS
and exclusive locking, which keeps the index in memory. `collect` makes its copies writable.

**Test.** `tests/runtime/files/test_read_only_media.py`, of which two cases of three failed before. Both original cases pass.
