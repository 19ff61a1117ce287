# `recover` gave up on a shard that the tablet had archived

**Found by** an independent test of the operator's commands.

**How it showed.** It said "cannot be recovered", while the tablet offered a recovery that restored every acknowledged delta. That offer announced 11 and 30 lost updates.

**Cause.** The command took only a member or a replica with entries as the survivor. The offer counted only the survivor's log.

**Fix.** With an archived log, a witness is enough. The offer subtracts the committed entries that its tablet has archived.

**Cost.** None.

**Test.** `tests/missions/test_lost_disks.py`.
