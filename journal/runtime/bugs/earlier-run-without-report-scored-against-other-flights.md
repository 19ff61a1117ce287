# An earlier release's run without its report was scored against other flights

**Found by** an independent test of the operator's tools: a run of the first release read as usable at 30 s instead of 20, with exit code 0.

**Cause.** That release stored no flights, and planned others through some meshes. Only the stored report's count of reference points was compared.

**Fix.** Without the report, the count comes from `reference.ply`, which every release writes with it. A mesh run of the first release that has neither is refused. Later releases store a checksum of their stations, and without both files only that is compared.

**Cost.** A sound mesh run of the first release that was never scored needs that release's `report` first. `view`, `export` and `audit` need neither file.

**Tests:** `test_run_without_its_report_is_not_scored_against_other_flights` and `test_reference_points_replace_a_missing_report` in `tests/compatibility/test_released_mesh_run.py`.
