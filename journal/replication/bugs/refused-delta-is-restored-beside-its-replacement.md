# A delta that a new epoch had refused was restored beside its replacement

**Found by** an independent test of the operator's recovery, on separate processes.

**How it showed.** Members crashed with deltas in flight, the operator recovered, and they restarted. In two runs, 2 and 3 deltas that
had been refused as `stale_base` were applied beside their rebased replacements. The audit accepted this.

**Cause.** A leader refuses a stale delta without a log entry, since within one log that verdict cannot change. Across a recovery it
can: a superseded log may have applied the delta, and restores it. The audit excused every restored delta.

**Fix.** The leader answers a delta of an earlier epoch with `EARLIER_EPOCH`, which is not final. The scout then sends a `Withdrawal`,
and from then on ignores outcomes of earlier epochs. The leader logs it as an empty delta under the same id, which every replica
refuses as stale. So the log orders the withdrawal and the restoration, and the first decides. A log of a later epoch than the
withdrawal may still restore the delta, since the scout would have accepted its acknowledgement. The audit has no exception any more.

| Option | Result |
|---|---|
| Log every such refusal at once | Rejected. If the refusal is lost, or answers a late duplicate, the scout may have the other side's acknowledgement. That delta would never be restored |
| Let a replacement name the refused delta | Rejected. A replacement also holds newer samples, so it cannot be dropped, and the refused delta would still be applied when it comes first |
| Let the scout send its base | Rejected. A scout keeps its samples, but not always its base |

**Twins.** With its new check, the recovery search failed on 2 of 200 seeds. A restorer had begun on a log of an earlier epoch, and
went on reading after that log had gained uncommitted entries of the current one. It now stops before them.
A later seed showed that a leader repeated a refusal from an earlier epoch, which a log of an epoch in between then overruled. Such a
delta is now withdrawn again. One more failure was the search's own: it took a withdrawal for a copy of a destroyed delta.

**Wrong guess.** The recovery search's writer withdrew without checking the epoch. Under one planted bug it then looped for over ten
minutes. It now asserts that the epoch is later than its base's.

**Cost.** One round trip and one log entry without a payload for each delta that is unresolved at a recovery. There is one new message
and one new status. Missions without a recovery send neither.

**What stays.** A refusal is an entry of one epoch's log. If another recovery supersedes that log too, or if the refusal came from the
side that a needless recovery has superseded, the prevailing log does not know of it. It cannot: its replicas receive the same messages
as in a run in which the other side was destroyed and the delta was acknowledged, where they must keep it. The audit reports this. In
60 seeds of the recovery search, with about eight recoveries each, it hit 12 of 2,321 refusals.

That limit has an expected failure. In 90 later seeds it hit 18 of 4,836 refusals before the following fix, and 26 of 4,856 with it; the
runs diverge at the first restoration. Of those 26, 24 were withdrawals and 2 refusals as stale.

A replica that was away since before a recovery also restored its uncommitted entries, although a later leader may have refused one as
stale. That has [its own fix](uncommitted-delta-was-restored-after-its-refusal.md).

**Tests.** `tests/replication/recovery/test_withdrawal.py`, `test_refused_delta_is_not_restored` in
`tests/nodes/recovery/test_restoration.py`, and for the audit `test_recovery_during_a_partition_loses_nothing`. The recovery
search now fails if the last epoch has both refused and applied a delta, which 5 of 24 seeds did before the fix.
