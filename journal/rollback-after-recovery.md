# After a recovery, one rolled-back disk erased later deltas

**Found by** an independent test of consensus and storage. The survivor restarted from a copy of its disk from just after its takeover,
led again, and 56 of 467 deltas that were acknowledged after the recovery left every log.

**Cause.** A recovery stores a configuration with one voter. The quorum rules accepted that voter alone after a restart, although its
disk may be the one old disk of the fault model.

**Fix.** A sole voter is a quorum only in the incarnation that the configuration names. Letting it begin a new epoch instead would have
kept it available, and the other survivor would have restored the deltas. But readers would meanwhile have got a state without them,
from a fault that the promises cover.

**Cost.** A survivor that restarts before it has named other voters needs another recovery. The recovery search allows for that.

**Test.** `test_survivor_that_is_rolled_back_to_its_takeover_catches_up` in `tests/replication/test_override.py`.
