# `report` scored a run against a changed mesh

An independent test of the operator's tools moved a wall by 1 m after the flight. `report` exited with 0, and replaced a
`time_to_usable_s` of 15 by null.

**Cause.** It compared only the grid, the floors, the entrance and the stations.

**Fix.** `run.json` and each config hold a digest of the loaded vertices, faces and colours, which `report`, `node` and `sweep`
check. A digest of the file would miss a glTF's buffers and read a whole bag. An edit to a texture that keeps each face's mean
colour is not noticed.

**Tests.** `test_changed_mesh_is_refused_by_report_and_sweep` and `test_host_with_another_mesh_is_refused`. The original case exits
with 2, and keeps its report.
