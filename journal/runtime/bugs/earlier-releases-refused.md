# `node` and `report` refused the data of earlier releases

An independent test of the operator's tools found that `node` refused every earlier plan with "this host derives other flights". The
changelog admitted that `report` refused mesh and recording runs whose inferred bounds had changed.

**Causes.** `node` compared whole plans, including a field that earlier ones lack. Both commands inferred floors, bounds and the
entrance again, and required the same result.

**Fix.** They take these from the plan. A mesh run without a `building_digest` is scored against its own `truth.ply`, so neither
another inferred axis nor an edit to the file matters. A plan of the first release is refused with that reason.

Runs that the first release flew, scored again:

| Input | Before | Reference points: stored; now | `final_recall`: stored; now |
|---|---|---|---|
| Split levels with terrain | Refused | 15,711; 15,711 | 0.9830; 0.9832 |
| The sample duplex, for 15 s | Refused | 29,021; 29,021 | 0; 0 |
| The sample TUM recording | Refused | 549; 545 | 0.9962; 0.9962 |
| The sample collapsed house | Scored, wrongly | 7,970; 8,217 | 0.984; 0.926 |

**Still open.** The last row was a new find: the same stations, but other sweeps, so `report` replaced a true result with a failed
no-loss check. I first suspected the rounding of the bounds, but the exact ones give the same flights: the planner has changed.
The first release stored no flights, and only a copy of its planner could reproduce them. Such a run is now refused by the size of
its reference, and keeps its report.

**Tests.** `tests/runtime/hosts/test_plan_migration.py`, `tests/compatibility/test_released_mesh_run.py` and `test_swarm_maps_a_recording`.

A bag whose earlier run followed tf up to `earth` is scored again by trying each root frame as `world_frame` (`test_run_of_a_release_that_followed_other_transforms_is_scored_again`).
