# A redo log beside the database replaces parity and page salvage

**Problem.** A replica's log was in SQLite alone, and each kind of damage had its own workaround: XOR parity for a record, a forged first page
for the header, the text of `integrity_check` for an inner page, and a protocol for deleting the damaged file. A review ran the tests on SQLite
3.53, where the integrity query raises "no such table". A lone survivor with a zeroed root page recovered 0 of 221 deltas. The salvage also copied
the whole database into the memory of a 2 MiB node, needed room for two databases, and took another mission's log if two pages were gone.

## Options

| Option | Result |
|---|---|
| Choose the query by SQLite's version | Done first, and the tests pass on 3.40.1 and 3.54.1. The other faults stay |
| Parse the pages of the damaged file | Not built. It keeps parity and the two databases, and adds a parser for overflow pages and the WAL |
| The append-only file as the only copy | Not enough. We had expected a scan to make parity unnecessary, but it only finds what is left: one zeroed page is about 20 entries, and a delta decodes only on its base. Parity for the newest entries cannot be appended without storing them twice |
| No SQLite on replicas | Not built. Tiles are overwritten all the time, so it needs compaction and an index in 2 MiB, and every reader changes |
| The append-only file as a second copy, and the database rebuilt from it | Chosen |

The database keeps its `log` table as the index and the second copy, so replay, audit and outside readers are unchanged, and an upgrade only writes the
new file. Nothing parses a damaged database any more, unless both files are damaged.

## Measured

`python -m benchmarks.log_storage`, on both designs at once on a busy host, with entries of 20 to 400 bytes of payload. Damage hits a log of 1,000 entries,
every byte of the files being equally likely.

| | Parity and salvage | Redo log |
|---|---|---|
| Commit of one entry: median with fsync; CPU; bytes written | 1.0 ms; 0.40 ms; 22,633 | 2.0 ms; 0.71 ms; 17,353 |
| Flash for 1,000 and 100,000 entries, without tiles | 352 kB, 26.9 MB | 459 kB, 40.0 MB |
| Start with 100,000 entries: CPU, longest call | 1.8 s, 1.8 s | 2.4 s, 0.55 s |
| The same with a zeroed root page | 7.7 s, 5.8 s | 2.2 s, 0.46 s |
| Its peak of Python memory | 85 MB, and SQLite's copies | 108 kB |
| Whole log of 100 cases: 1, 2 and 20 flipped bits | 100, 100, 64 | 100, 100, 80 |
| 1, 2, 3 and 5 zeroed pages | 100, 89, 73, 37 | 100, 94, 86, 65 |
| A zeroed block of 64 kB | 3 | 100 |
| A damaged WAL header after a crash | Loses the entries since the last checkpoint | Loses none |
| Flash in use up to which a lone replica keeps its log | About half | 85%, the most that was tried |

The price is a second fsync for commits with entries, and half as much flash again for a long log. Neither limits a mission: a replica commits a few
times a second, and an hour of redundant writes gave a database of 3 MB, on a flash of 64 MiB. We had also expected less code. There is more, since
the two files must be reconciled after any crash.

Syncing only the redo log would save an fsync. It was rejected, since the newest entries would have one copy after a power cut.

## What the design needed

- **Hidden deletions.** A hole may hide a truncation, and the frames around it would then form a log of two histories. Each frame counts the earlier
  deletions. After a hidden one, nothing is used, and the file is kept.
- **Torn writes.** A torn last transaction must not count as damage, or one power cut would cost all replicas their state. Frames flag the first and
  the last of a transaction. The consensus search tears the write at every power cut.
- **The shard record** changes with every apply. Only its other fields go to the redo log.
- **Identity.** Every frame's checksum covers the owner. Rows of a damaged database are used only if its checkpoint names this redo log, or, without one, if
  its owner record is intact. The rows' own checksums stay as documented.
- **Damage or a failed read.** SQLite reports both as corruption, and the proof had been a check on a copy in memory. Now the pages are copied to the null device, which
  reports failed reads, and the check runs in place, twice. One pass before each check was too few: with every 19th read failing, a pass of 17 pages
  always succeeded and the check always failed, and three replicas rebuilt at once. Four passes read more than a check does.
- **Damage in flight.** Parity repaired an entry on the spot. Now a reader that finds fewer entries than the start did raises an error, and the restart repairs it.

- **A hole, and a damaged first page.** SQLite cannot open such a file, so its rows could not fill the hole. The replica now writes a first page of its own
  schema over that of the quarantined file, and reads through it. A wrong root page does no harm, since each row's checksum names its table. The checkpoint must name this redo log
  and all its deletions. I first planned to scan the raw pages instead. That finds deleted entries too, because the list of free pages starts on the lost page.
- **The annotations** have no redo log. They read the leaf pages behind a damaged root with a parser of 60 lines, where they had parsed the text of `integrity_check`.

**What stays.** Damage to the same entry in both files. A hole in the redo log together with damage to the checkpoint. A database of an earlier release has no redo log until its first start, and gives only the rows that SQLite can reach.

In the first and the last, the entry's bytes are gone. In the second they are not, but only the checkpoint shows that the database is no older than the redo log's deletions. An older one may hold, at the hole's index, an entry that was
truncated and replaced. A row whose term equals that of both neighbours in the redo log would be provably right; that rule is not built, and the row stays in the `.damaged` file.

## The owner in each row, and an upgraded database's first page

A page of another node's or mission's database passed the rows' checksums. A file system can expose such a block after a power cut.

| Option | Result |
|---|---|
| The owner as the checksum's seed | Every reader would have to know the owner before its first row, also where both owner records are damaged |
| Compare each row with its redo frame at the start | Covers neither tiles nor outcomes, nor damage in flight |
| **A tag of 8 bytes after the value** | The checksum stays as documented, and covers the tag. Only the replica compares it, so replay and audit need no owner. Rows of earlier releases have none, and pass |

An upgraded database has its checkpoint on another page than a new one, so the forged first page did not lead to it. The rewrite that follows each upgrade now stores the root pages at both ends of the
redo log, and the salvage tries them after the default ones.

**Tests.** `tests/replication/storage/test_redo_log.py`, `test_file_damage.py` and `test_disk_repair.py`.
