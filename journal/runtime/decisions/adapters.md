# Adapters for UDP, MAVLink and ROS 2

## Problem

Every shipped way to run went through the simulated air and world. A trial as a robotics engineer mapped two buildings in MuJoCo, but needed a driver of 200 lines, which still had no
take-off, failsafe, frame conversion or pose interpolation, and the manual lacked fields that it needed. `tilemesh node` also took the launch's moment from the system clock.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where devices are configured | The scenario, or a file for each drone | A file: ports and origins differ between drones, and change without a new plan |
| The local frame | Latch it where the drone stands at the start, or require it | Required. A node that restarts upstairs would latch a wrong one |
| The clock | Unix time, time since the computer's boot, or since the process's start | Uptime, continued from the launch record if that has the kernel's present boot id. Raw uptime can skip the mission forward after a reboot, and the process's own time, which was built first, made the map look fresh after a lone tablet's outage. This one can only be behind. It starts at -3 s, or the tablet's 2 s of listening would launch the first eight drones at once |
| UDP's signal strength | A constant, or the distance between reported positions | The distance: contact search and the choice of gateways need an order of the neighbours. It knows no walls |
| Emulated loss | Always the scenario's, or a switch | `radio.emulates_air`, off: a real link has its own loss |
| Waypoints | Send each as a setpoint, or move a setpoint toward it | A moving one. Autopilots fly to a distant setpoint at their own limit, and PX4 needs a stream anyway |
| A waypoint during a landing | Resume at once, or land first | Land first. With heartbeats at 1 Hz, a resumed flight cannot tell its own landing mode from the operator's |
| The operator's recall | Return to Launch, or the node's own way home | The node's. Return to Launch climbs first |
| After a device's failure | Exit, retry, or land and keep running | Land and keep running: a replica holds acknowledged data, and a scout unsent samples |
| Silence | By the clock, or by intervals of at most 0.2 s | Intervals: a paused process would otherwise blame its devices |
| ROS messages | Hand-written IDL classes, or types from rosbags | From rosbags, which the recordings already use. Cyclone's Python decoder makes a list of integers of each image, and its `bytes` has no type object, so a topic cannot be created with it |
| ROS reliability | Reliable or best effort | Best effort, which matches both kinds of publisher. At 1280 x 720 on loopback, `sensor.is_reliable` changed nothing: 2.0 frames a second either way |
| Rendering | OpenGL in software, or `mj_multiRay` | Rays: no system library. A frame of 64 x 48 takes 37 ms inside the duplex, and is most of the work. Splitting the geoms into 500 cells made that about 25 ms, and 13 ms into 4 around the fire station; generated buildings gain nothing |
| Collisions | Mesh geoms, or a rigid flex | The flex. A mesh collides as its convex hull. `mj_step` rebuilds even a rigid flex's bounding boxes, so the other stages are called one by one: a second of 24 drones in 100,000 faces fell from 0.65 to 0.17 s |

## Checked against

- PX4's page on Offboard mode: a second of setpoints before the mode and before arming, at least 2 Hz, and position with velocity and acceleration.
- ArduPilot's page on Guided mode, and `do_user_takeoff` in its source: it must be armed and landed, and needs a home position. pymavlink's tables give the modes' numbers.
- ROS 2's names on DDS; REP 103, 117 and 118. A test decodes, with Cyclone's own decoder and the declared types, what rosbags has encoded.
- pymavlink's source: `mavlink_connection` reads a log or executes a file if the string names one, so the key accepts only ports.

Neither PX4, ArduPilot nor `rclpy` is in Debian or conda-forge. The simulated autopilot comes from the same reading of the same pages as the adapter, so a misreading would pass both.
Two independent programs were therefore tried once:

- **Fast DDS 2.9.1,** with types that `fastddsgen` generated, published 640 x 480 depth at 33 Hz and poses at 100 Hz, without type information, as ROS does. The sensor returned 20 frames in 10 s with
  best effort and 19 with reliability, with the right depth and the interpolated position.
- **MAVSDK 4.1** flew the simulated PX4: Offboard, arming, a setpoint and a landing. Its four messages have the adapter's commands, frame and mask. It sends NaN where the adapter sends 0 in unused parameters.

Nothing independent has checked the ArduCopter path.

## Faults

In a generated building of two floors, with nine drones: two scouts' nodes were killed in flight and restarted, one on each kind of autopilot; a third was stopped for 6 s; a replica was killed for 5 s.
All three scouts flew on and wrote again. A recall at 75 s had all nine drones home within 40 s, without a contact, and the audit was clean.
In a repetition, the restart took longer than the simulated PX4's failsafe. The node took that landing for the operator's and stayed down, with a clean audit. It now finishes such a landing, and flies again.

A search of 260 random sequences of waypoints and landings, at up to 15% loss, found no false failure, and every failure ended disarmed. Of 34 mode switches by an operator, five were undone,
all during a landing, whose command can still be on its way or repeated before the next heartbeat.

## Runs

The code changed between them, and other work shared the host.

| Building, drones, seed | Usable, s | Stalled | Touched in flight | Overturned | Note |
|---|---|---|---|---|---|
| Duplex, 8, 1 | not by 245 | 1% | 2 | 0 | Frames during the take-off |
| Duplex, 8, 1 | not by 245 | 1% | 0 | 0 | The second flat was never entered. The simulator did no better on seeds 2 and 4, and took 120 and 110 s on 1 and 3 |
| Duplex, 12, 3 | 115 | 35% | 0 | 0 | |
| Duplex, 10, 11 and 12 | not by 205 | 27%, 42% | 0 | 0 | Nor was the simulator |
| Duplex, 8, 12 | not by 195 | 1% | 0 | 0 | After a fix of the search for doors. Recall 90% and 83% |
| Fire station, 10, 1 | 120 | 2% | 0 | 2 | |
| Fire station, 10, 11 and 12 | 125; not by 175 | 16%, 56% | 0 | 1, 3 | The physics waited for any image over 0.1 s late |
| Fire station, 10, 12 | 110 | 6% | 0 | 2 | With 0.2 s, and geoms split by position |
| House, 10, 1 and 11 | 40, 50 | 1%, 3% | 0 | 0 | |
| Tunnel, 10, 1 and 11 | 35, 50 | 2%, 3% | 1, 0 | 1, 0 | A scout slid down the tunnel's outside as it landed, and then took off into its overhang |

Real dynamics cost up to 30 s where both became usable: a take-off from the ground takes 3 to 6 s, and a frame arrives late, so each turn of the camera is smaller than the node intends. These causes were not separated.

## Not built

- The node lands without looking down, and takes off along a column that it has not seen if it slid. Real dynamics made both visible.
- Drones do not avoid each other, so MuJoCo lets them pass through each other.
- `tilemesh mujoco` has no drift, faults or sorties, and later sorties have not flown on the adapters.
- The UDP link's timeouts do not adapt beyond 0.14 s, so a slower network causes repeats.

## What went wrong

- **Frames during the take-off.** The node steers from each frame's position. With a frame from 0.2 m it held that height for seconds, and in the duplex two replicas dived back to the ground. Frames now start after the climb; the next run had no contact.
- **A repeated command overrode the operator.** `NAV_LAND` was repeated until a heartbeat showed the new mode, for up to a second, and undid a mode switch in that second. An accepted command now waits for the next heartbeat.
- **Nodes that share a directory raced at the launch.** One moved its own directory aside while another listed all stamps with `Path.glob`, which raises for a directory that has vanished.
- **A cylinder does not rest on a flex.** Of eight landed drones, all still turned at 1 to 16 rad/s after 3 s. With a box, none did. The rolling drones also tripped the comparison of headings, which now runs only at the start.
- **A mismatch of types counts as an incompatible QoS** in Cyclone, so the first message blamed reliability for a wrong `pose_type`.
- **pymavlink installs lxml,** which pycollada then prefers, and which ends an element's text at a comment. Comments are now removed first.
