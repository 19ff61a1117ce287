# Tasks to gaps in the map spent the battery for the flight home

**Found by** an independent test of restarts and of the flight home.

**How it showed.** With `far_reading = "none"` and floors of 3.4 m, the tablet asked for 87 tiles of a map that was 97% complete, and 35% of the drones came home.

**Cause.** Any task set the reserve to 0, and a task passed from scout to scout without limit.

**Fix.** A task to a gap is optional: it leaves the reserve, yields to other tasks, and is dropped after three scouts. Those of the operator, to changes, to silent floors and of a resurvey still spend the reserve.

**Rejected.** Keeping the reserve for all automatic tasks: a collapse late in a sortie would then not be mapped.

**Cost.** One byte in each task. A gap stays if no scout can both reach it and return.

**Test.** `test_only_a_task_that_is_not_optional_spends_the_reserve` in `tests/exploration/test_homing.py`.
