# Where the harness flattered the swarm

A review of release 71a136c asked of each figure whether a worse system could score better, and of each input
whether a real drone could have it. Each fix is a commit of its own, so that an older commit can be measured with it.

| Fault | How it showed | Fix | Effect |
|---|---|---|---|
| `ack_latency_s` left out unanswered deltas | A collapsed `field-demo` reported a p99 of 11 s with 332 of 438 deltas unanswered; a healthy one, 36 s | They count with their age, unless their writer was lost | With every replica destroyed at 20 s, p99 is 282 s |
| Nodes read their exact position and yaw unless drift was set, and arrived exactly | The error was 0.0 | The pose has the error of the latest frame, and a waypoint is missed by it | See below |
| A landing probed with a radius of 1 cm | A drone landed through a 3 cm crack | The whole sphere lands | A drone can perch on rubble or on the rim of a hole |
| `color_psnr_db` left out unmapped points, and the flat PSNR did not | Read in the code | They count as mid-grey | Omitting half of the tiles scores as painting them grey |
| `explored_s` counted replicas' frames | Read in the code | Scouts' frames only | |
| `pollard-dropout` no longer checked that it was hard | Its limits were deleted with the held backlog | The fault has `min_base_age` and `min_radio_use` | It was not hard enough; see below |
| The reference flight plan used the nodes' path search | Tuning exploration could change the reference | Each has its own, and `lint-imports` forbids the import | 2,000 random grids gave the nodes the same paths |
| A quarantine renamed the WAL before its database | Read in the code: a crash in between leaves an earlier state that looks intact | The database goes first, and each rename is synced | |

## Choices

- **An unanswered delta counts with its age, not as infinite.** About 5% are in flight at any moment, so an infinite
  p99 would say nothing. The age is a lower bound. `view_delay_s` stops at p90, and so can count never as infinite.
- **The pose error is drawn again from the frame's seed.** A separate stream would be cheaper, but a node could then average
  two independent readings. Drawing the pose before the depth noise would be cheaper too, but changes every seeded frame.
- **No feedback without drift.** Aiming again at each frame would only add 2 cm of jitter, and a leg to the log.
- **Mid-grey, not the same points for both PSNRs.** With the same points, dropping a badly coloured surface would still raise the gain.
- **Keys, not the scenario's name,** for the dropout's limits. The first release compared the name, so a renamed copy was never checked.
  `backlog_bytes` stays a note, since a scout coalesces its backlog.

## Estimated poses and exploration

Six drones in a building of 16 x 16 m and two floors, on an ideal mesh, over 24 seeds. After the swarm had landed, a region
was marked twice.

| Poses | Until all have landed, median | A marked region, median and worst | Collisions |
|---|---|---|---|
| Exact | 131 s | 43.5 s, 63 s | 0 |
| Estimated | 128 s | 43.5 s, 76 s | 2 |

Exact poses gained no time, but they had hidden collisions: both drones were creeping through the same tight spot.

## `pollard-dropout` had become easier

Simulated, seed 301, on the release's network. The oldest refused base was 568 versions old, far above the limit of 24. The hottest
tile's replicas used 55%, 47% and 68% of their radios before the return, against a limit of 80% for their mean; at the first release
they used 85 to 89%. Only two replicas of the swarm were above 70%. The check therefore makes this run invalid. The limit was not
lowered, and no traffic was added to meet it.

That check took the shard's members at the end of the run, although members move. It now takes those at the return.
The scouts' schedule [was the cause](../../nodes/decisions/dropouts.md#full-radios-on-the-self-organizing-mesh), and one run is now valid, at 89%.

## A test that never held

`test_report_notes_whether_the_backlogs_reached_backlog_bytes` had gone from "3 of 3 scouts" to "1 of 1". Its fixture has always
hit one scout, so the first form cannot have passed. It now flies its own mission with three. After a full drain, that mission
has a `backlog_recall` of 0.82: 18 of 22 points, with a `final_recall` of 0.996.
