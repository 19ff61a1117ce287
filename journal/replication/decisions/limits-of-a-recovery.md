# Why three promises hold only per epoch after a recovery

The operator's recovery lets a survivor go on without a quorum. Four faults remain after it. Each argument gives two histories in which the deciding nodes have the same disks and get the same messages,
and which require opposite answers. So a rule can only wait in both, and waiting is what the operator has ended. Nothing was built for these.

| Fault | History A | History B |
|---|---|---|
| A refused delta is merged | A log has applied and acknowledged a delta. The silent replicas are destroyed. A recovery from that log must keep the delta | The acknowledgement was lost. The silent replicas were recovered, and refused the scout's withdrawal. The same recovery must not keep it |
| A delta before a logged withdrawal is lost | The scout got the refusal, and submitted its samples again. An archive must not restore the delta | The refusal was lost, and a later epoch restored and acknowledged the delta before all its replicas were destroyed. The archive must restore it |
| A restarted reader gets an earlier epoch | Some replicas are destroyed, and the others have a quorum. They must answer | Those replicas are only cut off, and were recovered. The reader has read them, and has restarted without its state. The quorum must not answer |
| An epoch is used twice | A survivor is recovered for the first time | It was recovered before, and its disk was then restored. No node that knows of that is in reach |

**The first could be avoided by never refusing:** the scout would send the delta with its base, under the same id. But [it does not keep every base](../bugs/refused-delta-is-restored-beside-its-replacement.md),
and the fourth promise requires the refusal. Refusals as stale would remain too. Restoring withdrawals from superseded logs does not help either: the delta may be merged, and read, before the withdrawal's replica returns.

**The last can be made unlikely** by drawing the epoch at random. That [was built, and used up the epochs](../bugs/recoveries-used-up-the-epochs.md), since a version has 32 bits.

`test_refused_delta_is_not_merged_after_a_further_recovery` in `tests/replication/recovery/test_withdrawal.py` shows the first as an expected failure. The audit reports it.
