# A plan copied over the last one showed the old building and its victims

Three independent tests (storage, operator's tools, connectors) followed the manual: plan, and copy the directory to the same path
on every host. The tablet served the previous building as current, with its victim marker. One replica with the old files and higher
terms made the two others discard all 98 deltas of the new mission.

## Cause

The copy replaces `node.sqlite`, but leaves its WAL, the markers, the histories and the flights. SQLite applies the old WAL to the
new file. Nothing named its mission, except the tablet's layout, which was overwritten unread.

## Fix

- Before its first write, a planned node puts an empty file `mission-ID` into each directory that it writes to. `plan` creates none
  there, so a copy leaves the old ones. `RunDirectory.read_plan` refuses another id, which covers every command and `run_node`.
  The id is in the name, so the stamp has no byte that could be damaged.
- Each database has a checksummed record of its mission and node, checked through a read-only connection. That catches a single
  file that was copied to the wrong node or mission.
- `plan` stamps the top directory. Beside such a plan, unstamped telemetry and databases of an earlier format are foreign, so the
  leftovers of an earlier release are refused too. A directory planned by an earlier release is stamped and upgraded as it is.

| Option | Verdict |
|---|---|
| Only the record in the database | Misses histories and flights. An old WAL on a new file can also look like damage, and be set aside |
| Name each database after its mission | Breaks the documented layout, and leaves the other files |
| Set foreign files aside, and go on | The old WAL may hold the last copy of a victim's surroundings. The operator should decide |
| Let `plan` stamp every directory | Would refuse a plan copied over one that never started, which is harmless and common |

## Cost and limits

Replica databases have format 5, and the tablet's format 3. The copy has already overwritten the old `node.sqlite` files, which
nothing here can undo. Histories and flights are stamped by directory: one line file that is copied by hand into another mission's
directory is not detected.

Test: `tests/runtime/files/test_node_files.py`, through both `node` and the hardware API.

## A regression of this fix

An independent test emptied `telemetry/` in flight, as an operator might on a full disk. That took the stamp too, and every command
then refused the directory. A stamp in any of the host's directories now suffices.
`test_plan_is_read_after_the_telemetry_directory_was_emptied` in `tests/replication/storage/test_disk_repair.py` failed before.
