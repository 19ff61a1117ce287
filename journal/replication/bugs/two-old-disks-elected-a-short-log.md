# Two old disks elected a short log, even beside a member with the whole log

The manual called this beyond the fault model. An independent test of the core rolled back two of three replicas by 25 s while the
third was down for 30 s, and lost 60 of 395 acknowledged deltas.

## Cause

Two restarted members vouched for each other, since at most one disk is assumed to be old. A candidate won on the first quorum. It
did not wait for the third member, ignored a vote that showed a longer log, and witnesses kept nothing of the commits that they saw.

## Fix, which narrows the loss

A restarted candidate now loses if any voter has heard of a commit beyond its log, or if an intact in-sync member votes with a longer
log. Unless an unchanged member or all members vouch for it, it first waits 15 s for such votes. A leader tells its nearest witness
of new commits every 5 s, unless its radio is busy; all witnesses hear of them within 60 s.

| Option | Result |
|---|---|
| Require all three members | Complete for two old disks, but a destroyed member and a power cut would stop the shard for good |
| Wait 45 s for the third | Missed the 30 s in which writes must resume after that pair of faults |
| Count the wait from the last change of term | Both candidates stopped waiting together, split the vote, and waited again, four times in a row. It now counts once per start, and is staggered |
| Keep a witness's evidence for one election | With eight voters, the next election won before that witness's vote arrived. The candidate now remembers it |

The cost is 15 s after a lost member and a restart of both others, and one heartbeat per 5 s for each shard that is written to.

## Why no protocol can close it

If the third member is silent and no witness has heard of the last commits, the voters see exactly what they would see after its
destruction and a power cut, where they must resume. Only making a witness confirm every write would tell the two apart, and its
disk could be old too.

The members now wait without a timeout, and [the quorum allows for both disks](../decisions/two-old-disks.md).

## Tests

A rerun of the first case on real processes kept all 366 acknowledged deltas.

In `tests/replication/raft/test_elections.py`, 24 of the first 27 cases failed before. The remaining window is an expected failure there.
