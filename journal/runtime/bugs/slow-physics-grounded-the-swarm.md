# A slow host grounded the whole MuJoCo swarm

Repeating the MuJoCo tests on overloaded cores showed it, after they already waited on events. In one run, all seven nodes reported no heartbeat for 13 s, and stayed down for good.
In another, two drones gave up before the launch, since the tablet needed longer to start than the whole mission of 24 s.

The autopilots and cameras run in the time of the physics, which skips whatever it cannot compute. The nodes ran by the system's uptime. So a stall looked like a failed device,
and a slow physics like drones that make little way.

The physics now publishes its stalls in shared memory, and its nodes read their uptime from there, as ROS nodes do with `use_sim_time`. That time is at most 0.25 s ahead of the physics,
and stands still while the tablet starts. The MAVLink thread uses it too. Longer timeouts were the alternative, but would have left the nodes' own timers, and the mission's end, on the wall clock.

A first version still lost the cameras after a stop of 12 s: DDS forgets a participant after 10 s of wall time. The cameras' lease is now 10 minutes.

Test: `test_mission_outlasts_a_stall_of_the_physics_and_is_scored_at_its_end`.
