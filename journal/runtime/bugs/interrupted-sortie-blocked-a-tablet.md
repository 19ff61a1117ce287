# An interrupted `sortie` left a tablet with half of a sortie

**Found by** an independent test of the operator's commands.

**How it showed.** After Ctrl-C or a full disk, `node`, `sortie` and `--from` all exited with "node_hosts must hold 7 indices". In another case, the tablet kept the abandoned sortie's first views, and one version had two contents on 17 of 18 tiles.

**Cause.** The command changed the tablet's views, its time, each config and the scenario in place, and the plan last.

**Fix.** [One rename commits a sortie](../decisions/atomic-sorties.md).

**Cost.** The drones' disks of simulated hosts and the configs are written twice, and every file is synced.

**Test.** `tests/cli/test_sortie_interruptions.py`.
