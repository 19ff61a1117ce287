# Replicas with full flash did not serve the map that they held

**Found by** a stress test. With 400 kB of flash, a wiped tablet got none of 18 acknowledged tiles back, and the audit passed.

**Cause.** Replicas took deltas until a write failed. A failed write restarts the service as a recovering incarnation, which answers no read until a
leader names it, and that needs a term, a configuration and an empty entry on the same full disk. The members of a shard fill at the same time.

| Option | Result |
|---|---|
| Serve reads without a leader | Rejected: nothing would show that the state is the latest, and the disk may be old |
| Followers refuse deltas below a second, lower threshold | Built and dropped. A leader of an idle shard has an old report of its members' flash. Both would refuse its next delta, and the sealed log would serve no read |
| Followers store whatever arrives and report low flash, and only the leader decides | Chosen |

**Fix.** A replica's flash is low once less than a sixteenth, and less than 1 MiB, is left. Such a member is replaced if two others have room. Otherwise it stays in
sync, and the leader answers `BUSY`, so scouts keep their samples. A leader with low flash hands over to a member with room.
A reserve of an eighth was too much: a replica with three quarters of its flash in use left its shard, which existing tests forbid.
The fault search (compound seed 9460011) then showed that a leader remembered a report of low flash for ever, so a shard stayed on two copies. Reports now expire
after 60 s, and the leader polls such a follower. Having the follower report each change once did not fix that seed: the leader still held the earlier report.

**Measured.** The stress test's tablet gets all 18 tiles on seeds 8501 to 8503, with a clean audit. With three small disks and a writer, no write fails,
also through restarts of each replica and of all.

**What stays.** The reserve must hold the deltas that are on their way and their tiles. On a flash of a few hundred kB they can exceed it, and the replica then
fails as before. A new leader may take up to 48 deltas before its members first reply.

**Tests.** `tests/replication/storage/test_full_flash.py`.
