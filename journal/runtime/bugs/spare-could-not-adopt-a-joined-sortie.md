# A spare tablet could not adopt a sortie that joins another

**Found by** an independent test of the operator's commands.

**How it showed.** `--from` exited with "No such file: nodes/replica-001".

**Cause.** A spare has the planned launch's id, so the command took it for a host of simulated nodes, and copied all drones' disks.

**Fix.** The source's launch id decides.

**Cost.** None.

**Test.** `tests/cli/test_sortie_handover.py`.
