# A resumed sweep mixed meshes, releases and scenarios, and repeated finished runs

The manual listed the first two as limits. An independent test of the operator's tools found that another scenario with another seed
replaced `results.csv`, and that a key's second value flew two finished runs again.

**Cause.** Runs were found by a name made of the varying keys, and only runs of equal names were compared.

**Fix.** Finished runs are found by their scenario. Each must equal a planned one except in the seed and the keys swept so far, and
have the present [building's digest](report-on-a-changed-mesh.md). `sweep.json` (version 2) holds a digest of the code and the
weights, since all releases have the version 0.1.0. Storing the scenario without overrides was rejected: it need not be valid.

**Cost.** A sweep of an earlier release, or from before any edit to the code, rewrites its results but takes no new run.

**Tests.** `tests/evaluation/test_sweep.py` and `test_changed_mesh_is_refused_by_report_and_sweep`. Both original cases pass.
