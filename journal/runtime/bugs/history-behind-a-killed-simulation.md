# After a killed simulation, the audit reported invented deltas

An independent test of the operator's tools ended `simulate` with SIGTERM, and got 5 to 11 deltas that "no client submitted".

**Cause.** The simulator flushed histories only with the telemetry, every 2 s, so a replica stored a delta before its submission
was written.

**Fix.** A node's commands leave only after its history is flushed, as in the process driver. Handling SIGTERM was the other
option, and would not cover SIGKILL or a full disk. A killed run whose scenario destroys disks is refused, since only `run.json`
names them.

**Test.** `test_simulation_writes_each_event_before_the_next_frame_leaves`. None of the three original kills gives a violation now.
