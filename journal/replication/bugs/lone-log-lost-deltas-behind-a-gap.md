# A lone survivor lost its intact deltas behind a corrupt entry

**Found by** the work on [corrupt entries](corrupt-entry-drops-log.md), which left it as a limit.

**How it showed.** With the second of eight deltas corrupt and no peer left, a recovery kept one delta.

**Cause.** The later entries were archived, but the restorer reads an archive only up to its first gap. It cannot simply go on: a
delta decodes only on its base, and a replay that has missed a delta produces wrong bases for that tile. Nor does the log say which
tile that is.

**Fix.** The replica still has its outcomes and tiles when it archives the log, and `GapCloser` uses them before they are reset. The
outcomes' versions show which tiles lack a delta. All other tiles replay as they are. For the affected ones, a delta gets its base from
the stored versions, and a view of the stored state stands for the rest, the corrupt delta included. The ordinary restorer then
offers all of it. The same happens when such a replica returns to a shard that was recovered without it.

| Option | Result |
|---|---|
| Fill the gap in the live log with empty entries | Rejected: two logs would differ at one term and index, and a replay would not give the stored tiles |
| Restore a view of every tile | Rejected: it loses the weights and times of tiles that lack nothing |

**Cost.** One pass over the archive, and for each affected tile one coded view per delta whose base is still stored. The audit still
reports the deltas that survive only within the view as missing from every log.

**What stays.** If the outcomes or tiles are damaged too, as after a quarantine, or if the corrupt entry was never applied, no later
base can be verified. Only deltas whose base precedes the gap are then restored, and the tablet restores what it shows. A wrong base
would decode to invented surface, so we do not guess. One test expects that failure.

An independent test of this fix showed that it does less for a hot tile, since only the last `max_base_age` versions are stored. One
flipped bit left 50 of 73, and 40 of 62, acknowledged deltas of that tile only within the view, whose content it did not compare. The
audit then also misreports reads and bases, because the rewritten archive gives those versions other states. The first test had passed
only because its `max_base_age` was raised from 4 to 16. Its original form, and one with 30 deltas, now expect that failure. The missing
bases follow only from the corrupt delta, so no further repair was tried.

**Tests.** The tests of a lone log in `tests/replication/storage/test_log_gaps.py`, and
`test_lone_survivor_with_a_corrupt_entry_restores_the_map_to_a_wiped_tablet`.

[Parity](one-corrupt-entry-cost-a-tiles-later-deltas.md) now rebuilds a single corrupt entry, so all this applies only if that fails too.
