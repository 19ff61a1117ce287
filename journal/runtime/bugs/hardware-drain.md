# On the hardware API, scouts sensed and flew to the last instant

**Found by** an independent test of the clients.

**How it showed.** With cameras that keep running, scouts ended with 136 and 172 m² unsaved, and in the air.

**Cause.** Only the simulated drone applied `duration_s`, and the examples' driver wraps that drone.

**Fix.** `run_node` reads no frame from `duration_s` on. At the end it lands a flying drone that has no autopilot. It does not land
earlier, since a hovering scout may be a relay for the drain.

**Cost.** None.

**Test.** `test_sensor_stops_at_the_duration_and_the_drone_lands_at_the_end` in `tests/cli/test_driver_readings.py`, which failed before.
