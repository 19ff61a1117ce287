# Starting a second tablet made the drones take off

**Found by** an independent test of the clients and connectors.

**How it showed.** After a bench test, the drones waited. `tablet-1`, started without `--launch`, resumed the bench's launch, and a drone armed and climbed. Tablet 0 then refused `--launch new`.

**Cause.** `run_node` passed `"resume"` for every further tablet, only to keep it from starting a launch. The same line did so for every tablet of a later sortie, at any time. A waiting drone takes off beside any member.

**Fix.** `Membership` decides who may start a launch. A tablet resumes only on `"resume"`, or before the launch time that the operator gave `tilemesh sortie`. A further tablet otherwise waits for a swarm.

**Rejected.** Raising `LaunchError` on a further tablet: it could then not be started before tablet 0's `--launch new`.

**Cost.** A tablet that hears no swarm needs `--launch resume` in a later sortie too, and a further tablet serves no page until it has joined or resumed.

**Test.** `tests/runtime/test_unordered_flights.py`.
