# One damaged byte kept a node from ever starting

Independent tests of storage and of the connectors found the first three. Reading the other code that runs at a start found the rest.

| Damage | Showed as | Cause | Fix |
|---|---|---|---|
| A high bit in a `CREATE TABLE` text | `UnicodeDecodeError` at every start | SQLite's message quotes the text, and only `sqlite3` errors were caught | It is diagnosed like any other error |
| A column name on the tablet | A stop at the first view | The tablet never compared its schema | It compares it with those of all its format versions |
| A zeroed block in the kernel cache | SIGSEGV, with no message | Pickle does not check the machine code inside a byte string | The file is an uncompressed gzip stream, whose CRC-32 turns damage into a cache miss |
| A line of a flight log | `node` refused to start | Every line had to decode | The line is skipped, with a warning |
| A zero byte in a history | The next start deleted all later lines | They were taken for a torn tail | They are kept in `NAME.jsonl.damaged` |

An fsync before the cache's rename would have covered only power cuts, so it was not added. The new form of the cache costs one
compilation. A line has no checksum, so a changed digit in one is not detected, and the audit still refuses a damaged history.

Tests: `test_tablet_starts_with_any_damaged_byte_of_its_schema` in `tests/nodes/tablet/test_storage.py`,
`test_replica_starts_with_any_damaged_byte_of_its_schema` in `tests/replication/storage/test_disk_call_errors.py`,
`test_damaged_machine_code_is_recompiled` in `tests/kernels/test_cache.py`, and `tests/runtime/files/test_line_files.py`.
