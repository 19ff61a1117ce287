# After one tablet's reboot, the swarm skipped its sortie

**Found by** an independent test of the operator's commands.

**How it showed.** Tablet 0 had rebooted, resumed, and prepared a sortie. `--off-for` was ignored. When tablet 1 started, all nodes skipped from 138 s to 265 s, past the launch and the radio time. A wrong `--off-for` on either tablet did the same.

**Cause.** The resumed boot's record counted as measured. `--from` stored its own time as a lower bound, to which every member skips.

**Fix.** A record keeps the time at which an unmeasured outage began, and `--off-for` counts from there. If either tablet's time is an estimate, `--from` stores as its bound only what a node has reached, and a tablet that starts alone does so no later than the launch. One that so loses time reports the earlier ages as unknown. `--gather` raises an estimate to the gathered directories' times.

The plan says that a sortie's time is an estimate. A first version kept that only in the records, until the next start, so a tablet that had missed the sortie still moved the following one.

**Cost.** One field in the plan, and two in `launches/NAME.json` and `host_time.json`.

**Test.** `tests/cli/test_sortie_handover.py`.

**Not fixed.** A tablet that has itself run past the launch of an estimated sortie cannot go back, and its beacons move the swarm even before it adopts the plan. `--from` then asks. Ending that needs deadlines that do not count in mission time.
