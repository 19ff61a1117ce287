# One damaged page hid a replica's whole log

**Found by** an independent test of storage, which zeroed each page of a database in turn, and repeated the failures on separate processes.

**How it showed.** Two of three replicas lost their disks, and the third one page. After the recovery, this many acknowledged deltas were lost:

| Zeroed page | Lost | Cause | Fix |
|---|---|---|---|
| The first, with header and schema | 131 of 131 | SQLite cannot open the file, so nothing was salvaged | A copy of the file and its WAL gets the first page of a new database. It is salvaged if its owner record then matches |
| That of `owner` | 130 of 130 | Only a file that proved its owner was salvaged | The record is read without its index. An unreadable one proves no other owner, as in an intact file |
| An inner page of `log` | 110 of 130 | No query reached the intact pages below it | Each page that the integrity check calls unused is read as a table of its own |

The same script then lost none in each case. `recover` cannot write to a file without its first page, so that replica must start first. By reading, the log of a moved shard also stayed closed once its record in `shards` was lost. It is now opened.
The tablet had the same check of its owner, and lost its stored views to either of those pages.

**Deleted rows.** Free pages can hold a truncated entry with a valid checksum. So unused pages are read only if the free list is intact, and a row
counts only if the index names its row id and key.

**Measured.** Of 1,500 databases with random damage, all 885 with one damaged page kept their whole log, and none gained a wrong entry.

**Cost.** Salvaging a log of 21 MB without its root page took 1.4 s. A damaged first page needs room for one copy in the temporary directory.
The fix [let in another mission's log](salvage-took-another-missions-log.md), and [a power cut](../../runtime/bugs/power-cut-ended-the-salvage.md) could still cost the log.

**What stays.** Damage to two such pages. The first page of a file that was upgraded from version 5 or earlier, whose tables begin on other pages.
A log that does not fit beside the quarantined file stays in that file, and no recovery reads it, which a test expects. Deleting the file first
was rejected, since the only copy would then be in memory.

**Tests.** `tests/replication/test_page_damage.py`, and those of damaged pages and maps in `tests/nodes/tablet/test_storage.py`.
