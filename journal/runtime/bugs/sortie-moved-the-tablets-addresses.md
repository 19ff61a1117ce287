# `sortie` moved the tablets to drones' addresses

**Found by** an independent test of the operator's commands.

**How it showed.** With `--hosts` and the new drones' addresses, both tablets got one of those, which they cannot bind. With one host per node, another drone count moved them without `--hosts` too.

**Cause.** All nodes were assigned to hosts anew.

**Fix.** The tablets keep their hosts. The command prints every node's address and host. A first version took as the default only the hosts that the last sortie had used, so a small sortie dropped addresses; an independent test found that.

**Cost.** `--hosts` no longer moves a tablet.

**Test.** `tests/cli/test_sortie_handover.py`.
