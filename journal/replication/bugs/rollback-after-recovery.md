# After a recovery, one rolled-back disk erased later deltas

**Found by** an independent test of consensus and storage. The survivor restarted from a copy of its disk from just after its takeover,
led again, and 56 of 467 deltas that were acknowledged after the recovery left every log.

**Cause.** A recovery stores a configuration with one voter. The quorum rules accepted that voter alone after a restart, although its
disk may be the one old disk of the fault model.

**Fix.** A sole voter is a quorum only in the incarnation that the configuration names. Letting it begin a new epoch instead would have
kept it available, and the other survivor would have restored the deltas. But readers would meanwhile have got a state without them,
from a fault that the promises cover.

A copy from just before the takeover holds the override itself, and uses it again if it finds no leader for 12 s. It cannot be told from the
first start after `recover`. So an override that is on the disk at the start skips the replica count and up to 255 more epochs, at
random. Versions then stay unique, unless both uses were at a start and draw the same epoch, and the others restore their deltas.
[A later fix](restored-disk-repeats-a-recovery.md) limits this to copies of a stopped replica.

**Cost.** A survivor that restarts before it has named other voters needs another recovery. The recovery search allows for that.

**Tests.** `test_survivor_that_is_rolled_back_to_its_takeover_catches_up` and
`test_override_on_a_rolled_back_disk_begins_another_epoch` in `tests/replication/test_override.py`.
