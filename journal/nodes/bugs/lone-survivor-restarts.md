# A lone survivor that restarts before the seal stops its shard

**Found by** the fault search. Two members are destroyed, and the third restarts before it has sealed its log. It has every delta and a quorum of
witnesses, but is never elected. The tablet listed the stall only after 30 s of silence and two more surveys of 8 s.

## Why no election can fix it

Take two histories. In one, the other members are destroyed, and the survivor restarts with its current disk. In the other, they are only cut
off, and its disk is rolled back to before their last acknowledgements. The fault model covers both. Witnesses take no part in a commit, so the
survivor and the witnesses have the same state and get the same messages in both. A rule that elects in the first also elects in the second,
and serves a map without acknowledged deltas. Only a quorum of witnesses in every commit, or a counter that no rollback affects, could
tell them apart. Neither was tried.

An automatic [recovery](../../replication/bugs/recovery-reuses-versions.md) would get those deltas back when the others return. Until then it could show a floor
that is known to have fallen, without anybody's decision, so it stays the operator's.

## What changed

A candidate that has a quorum but no proof, while every other in-sync member is down, reports to the tablet unasked. The tablet lists
the stall after one survey. The recovery continues from that survivor, and loses nothing.

## Tests

In `tests/nodes/recovery/test_operator_recovery.py`, `test_lone_survivor_that_restarts_is_reported_at_once_and_loses_nothing` requires the stall within 20 s of the
fault, and a clean audit after the recovery. `test_lone_survivor_that_restarts_resumes_without_the_operator` is expected to fail.
