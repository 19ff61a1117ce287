# One collapse took a version that a reader had seen

**Found by** a comparison of the manual's limits with the fifth promise.

**How it showed.** A shard whose members flew in one pack, or shared the only floor, applied each committed delta and withheld only its acknowledgement. Scouts and tablets read that version.
After a collapse no log had it, and the audit failed.

**Cause.** "Committed" meant readable, and only the acknowledgement depended on where the copies were.

**Fix.** A log has an `applicable_index` beside its commit index, and replicas apply up to that. Only `ApplyGate` raises it on a leader: when the in-sync members that hold the entry are spread, or one tablet can replay it.

- Appends and heartbeats announce that index in place of the commit index. A follower's commit index may always lag, so no message grows and no rule of the consensus changes. A successor holds what it inherits.
- A term's first entry has no command, and passes.
- A confirmed read waits for the applicable index, not the commit index, so reads go on meanwhile. So does a transfer of the leadership.
- The leader asks the tablets with an `ArchiveNotice`. The feed's status could not: a new leader sends none before it has applied what it inherits.
- With a radio time, a spread suffices, so the map does not wait for the two archives that acknowledgements need. On one floor it waits for one archive, with or without a radio time.

| Option | Verdict |
|---|---|
| Serve older versions, and go on applying | Not built. A scout would fit its next delta on a base without its own last one, and every reader of a tile would need two versions |
| A second index in each append | Not needed; see above |
| Hold only the tablet's feed | Not built. A scout drops the samples that a version explains, so its reads matter more |

**Cost.** While entries are held, their tiles stay blocked at their scouts, and competing deltas become stale. Without a spread and without a tablet in contact, a shard stops after 48 deltas.
Scouts then buffer as in a dropout, and shed samples if their memory fills. Before, replicas took that evidence, unprotected. Simulated, one run each, before and after:

| Mission | Usable, s | Scouts had seen enough, s | Refused deltas | Acknowledgements, p99, s |
|---|---|---|---|---|
| `field-demo`, seed 1 | 55, 60 | 42, 47 | 3, 30 | 17, 34 |
| The same with one floor and no faults | 35, 35 | 28, 27 | 8, 11 | 14, 10 |
| One floor, seed 2, the tablet out of range from 10 to 110 s; no sample was shed | 115, 125 | 26, 26 | 6, 94 | 119, 112 |
| `field`, seed 5101 | 205, 185 | 157, 153 | 0, 0 | 56, 30 |

Both `field` runs had the same coverage at 100 s, and differ by chance after that. So they show only that the cost is not large there.

**What remains.** As for acknowledged deltas, the floors are those of the confirmation. Members that gather later are exposed until a tablet has their log, and `same_floor` has no protection.

**Tests.** In `tests/replication/sharding/test_copies.py`: `test_version_that_was_read_survives_a_collapse`, and those of followers' reads and inherited entries.
`test_collapse_of_the_only_floor_takes_no_version_that_was_read` in `tests/nodes/scout/test_withheld_writes.py`. The consensus search checks each first apply, and finds the planted error.
