# One odd value from a driver or a caller ended a node, the report or the interpreter

**Found by** an independent test of the clients.

| How it showed | Fix |
|---|---|
| NaN as a pose, flight time or signal strength ended the node, or later `collect` | `runtime/driver_readings.py` drops such a frame, replaces such a value, and counts it in the telemetry's `invalid_readings` |
| `color=128`, which the manual allows, raised | It is broadcast to the image |
| A negative flight time made a whole batch of positions malformed, so working drones were silent | It counts as 0 |
| `sample_colors` with a foreign face index ended in SIGSEGV | It checks indices and shapes |
| `run_mission` flew an invalid `Scenario` object, whose files could not be read back | It validates the object as it does a file |

**Cause.** The code behind these interfaces had only met the simulator's values.

Filtering once at the driver also covers the yaw, the position and an infinite range.

**Cost.** One copy of each colour image on the hardware API.

**Test.** `tests/cli/test_driver_readings.py` and `tests/cli/test_api_arguments.py`. All failed before, five of them only for lack of
the counter.
