# Tests of real processes raced the wall clock

CI failed `test_swarm_maps_a_generated_building_and_obeys_a_recall` on a commit where it had just passed: a scout ended 10.2 m from the entrance. The tests of drivers and of
host faults failed on loaded hosts too. One cause was [in the product](../../runtime/bugs/kernels-compiled-in-flight.md). The other is that these missions began and ended by the wall clock,
while a process's start and MuJoCo's physics follow the processor.

| Test | It depended on | Now |
|---|---|---|
| MuJoCo's recall | The physics holding real time, and a return within 39 s that took 34 s on an idle host | [Mission time follows the physics](../../runtime/bugs/slow-physics-grounded-the-swarm.md). The recall follows the exploration, at 45 s at the latest, and the scouts must still land by 84 s. The test waits for every drone's confirmation, and then sends SIGINT. It also requires the page before any scout's first pose |
| MuJoCo's end | | A short mission of its own ends at its duration, with exit code 0 and a clean audit |
| Drivers beside `tilemesh node` | Starting within 30 s of `plan`, or the scout counts as restarted, and writing within 40 or 50 s | The planned launch is a day ahead. Once all have booted, the test reports second 0 to the air, as a host with an earlier clock would. After the awaited events it reports the end in the same way |
| Radios without a transceiver, and the site example | Booting within 5 s | Their clocks start after the boots |
| Host faults | Seven waits and a command's restart within 60 s | It launches and ends like the drivers' tests |
| `plan`, `node` and `collect`; a site without a model | `node` starting within 30 s, and within 21 s | They launch in the same way. The second had failed on a loaded host |
| Steered flights on two hosts | Both holding speed 2 | They wait for each other instead of skipping time |
| Three hosts, of which one moves | The move ending within 8 s, before a scheduled crash | The test skips to that crash after the move, and to the end after the restarts |
| Two sorties on two hosts | Holding speed 6: a stalled scout hit the building, and a sortie took over 120 s | The hosts wait for each other, and the second sortie launches once both listen. The wrong system clock is 100 times further ahead, so that no slow run can be taken for it |
| Hosts with a lost peer or a wrong clock | No host postponing the launch | The test reads the mission time that the hosts have recorded |
| `node --devices` | No stall of 8 s | Only the timeout that a test waits for is short |
| Browsers and HTTP clients | Answers within httpx's default of 5 s, and states within 30 to 120 s | One timeout of 600 s, which only ends a test that hangs |

A second reader found that the waits had dropped the missions' implicit deadlines. The drivers' and the hosts' tests now keep their 40, 50 and 90 s with the drain, counted in the sensor frames
that the slowest scout has handled, which omits skipped time. The clock of the radios without a transceiver waits for the slowest node. The site example still flies for 40 s of wall time.
Hosts that skip time stay covered by the tests of paused hosts, of wrong clocks and of host faults, and by each driver's test at its end.

To score an interrupted flight, `tilemesh mujoco` now writes `run.json` after Ctrl-C, as `tilemesh run` does.

A first version waited for every node's telemetry before the launch, and hung: a host's nodes write none before second 0, and drivers without such a host exchange no frame while their clocks stand.
Hosts in lockstep cannot be launched by a report of second 0 either: the first waits for the second, which learns the time only from the answer.

## The last four windows

| Test | Now |
|---|---|
| A driver's trajectory | Each row must hold a position that the driver reported, at a time between its neighbouring reports. It allowed 1 s of wall time |
| A camera in another frame | Its 15 s count from the first comparison of poses, so a slow discovery changes no message |
| The site example | **Still 40 s.** Its scouts have landed by about 32 s, also at a load of 60 on 32 cores. Ending it on events failed: its air, which a driver's radio runs, did not skip to the end, and the test took 450 s |
| A silent camera | **Still 8 s,** the timeout that it tests. It fails only if the camera's thread or the node stalls for that long |
