# Measurement

Scoring, audits, baselines and reports.

## Decisions

| Entry | Decision |
|---|---|
| [baseline](decisions/baseline.md) | Speed is measured against the commit `baseline`, which fixes the flights, the limits and the scoring |
| [alternatives](decisions/alternatives.md) | Compare with tuned voxel streaming and whole-model averaging, on the same flights and radios |
| [voxel-streaming-in-the-field](decisions/voxel-streaming-in-the-field.md) | Voxel streaming flies Tilemesh's own exploration and mesh, and is usable sooner, on half the bytes |
| [scoring](decisions/scoring.md) | Score with exact point-to-triangle distances, incrementally and during the flight |
| [harder-physics](decisions/harder-physics.md) | Pose drift and a flight-time limit are switches, off by default |
| [shared-channel](decisions/shared-channel.md) | Model transceivers as discrete events, in a process that drives the nodes' time |
| [harness-audit](decisions/harness-audit.md) | Count what is missing in every figure, and give nodes only estimated poses |
| [failure-causes](decisions/failure-causes.md) | Name the cause of a late map by ordered rules, not by the busiest resource |
| [release-figures](decisions/release-figures.md) | The measurements of release 0.1.0, as a reference |
| [component-figures](decisions/component-figures.md) | Earlier measurements of the planner, the model, meshes, a recording and hot tiles |
| [cost-of-the-fixes](decisions/cost-of-the-fixes.md) | Time and bytes before and after the fixes that are listed below |
| [field-after-the-redesigns](decisions/field-after-the-redesigns.md) | `field` before and after the redesigns |
| [time-breakdown](decisions/time-breakdown.md) | Where the time of the main job goes, by phase and machine |
| [field-after-the-fixes](decisions/field-after-the-fixes.md) | `field` after the fixes of lost data, flight and verification |
| [limit-missions](decisions/limit-missions.md) | The missions at the limits |

## Bugs

| Entry | Bug |
|---|---|
| [audit-after-a-restored-backup](bugs/audit-after-a-restored-backup.md) | After a host was restored from a backup, the audit reported invented deltas |
| [audit-excused-a-reused-version](bugs/audit-excused-a-reused-version.md) | The audit did not report a version that was acknowledged to two deltas |
| [audit-with-another-model](bugs/audit-with-another-model.md) | Without the tablet's disk, `audit` and `replay` accepted another model |
| [copy-back-kept-an-earlier-missions-victims](bugs/copy-back-kept-an-earlier-missions-victims.md) | The first mission after an upgrade showed the victims of the one before |
| [cut-and-foreign-histories](bugs/cut-and-foreign-histories.md) | A cut or foreign history gave false violations |
| [host-outage-scored-as-loss](bugs/host-outage-scored-as-loss.md) | A host's outage was scored as lost data, and blamed on the mesh |
| [mesh-blamed-by-elimination](bugs/mesh-blamed-by-elimination.md) | The report blamed the mesh for whatever missed a threshold |
| [one-hosts-directory-passed-for-a-run](bugs/one-hosts-directory-passed-for-a-run.md) | `replay` passed one host's directory, and `export` wrote its blank map |
| [report-blamed-an-instant-and-idle-scouts](bugs/report-blamed-an-instant-and-idle-scouts.md) | The report blamed a wait of an instant, and did not name `duration_s` |
| [report-counts-an-epoch-as-base-age](bugs/report-counts-an-epoch-as-base-age.md) | The report counted an epoch as a million versions of base age |
| [report-denied-a-needed-recovery](bugs/report-denied-a-needed-recovery.md) | The report said "it needs no recovery" of a shard that only a recovery could restart |
| [report-forgot-the-map-before-a-wipe](bugs/report-forgot-the-map-before-a-wipe.md) | The report forgot the map before a wipe, and named wrong causes |
| [report-on-a-changed-mesh](bugs/report-on-a-changed-mesh.md) | `report` scored a run against a changed mesh |
| [second-copy-kept-an-old-wal](bugs/second-copy-kept-an-old-wal.md) | A host that was copied back twice silently gave the map of the first copy |
| [seen-surface-stays-unmapped](bugs/seen-surface-stays-unmapped.md) | Some surface that scouts saw never reaches the map |
| [sparse-returns-miss-the-no-loss-limits](bugs/sparse-returns-miss-the-no-loss-limits.md) | Surface with only a few returns misses the limits of "no loss" |
| [sweep-mixed-extensions](bugs/sweep-mixed-extensions.md) | A resumed sweep mixed two versions of an extension, and refused the first release's sweeps |
| [sweep-mixed-inputs](bugs/sweep-mixed-inputs.md) | A resumed sweep mixed meshes, releases and scenarios, and repeated finished runs |
| [verdict-on-an-incomplete-directory](bugs/verdict-on-an-incomplete-directory.md) | `audit` and `replay` gave a verdict on an incomplete directory |
