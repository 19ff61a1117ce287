# Harder physics

The headline figures assume known poses, lasting batteries and one budget per radio. Each assumption
has a switch, off by default so that figures stay comparable.

## Pose drift and the flight-time limit

`sensor.pose_drift_m` adds an independent random walk to each scout's reported position, as odometry
without loop closure would. Orientation does not drift, which flatters the result: a real heading
error grows with the distance flown. Nothing in the swarm estimates or corrects drift.

`swarm.flight_time_s` stops a scout's motion and frames that long after its launch. Its radio stays
on, so its outbox drains. Replicas have landed and are not limited. The planner ignores the limit,
and the reference stays that of the full sweep, so a short battery shows as missing recall.

All runs are simulated, on seed 1, once each, with clean audits. Scores are those of the worst floor
at the end of the run.

`demo`, commit 0ef5c18:

| Setting | Usable at | Precision | Recall | Detail precision | Bytes into the tablet |
|---|---|---|---|---|---|
| Default | 60 s | 0.979 | 1.000 | 0.961 | 0.67 MB |
| `pose_drift_m = 0.002` | 60 s | 0.978 | 1.000 | 0.960 | 0.67 MB |
| `pose_drift_m = 0.005` | 60 s | 0.974 | 1.000 | 0.950 | 0.77 MB |
| `pose_drift_m = 0.01` | 60 s | 0.942 | 0.983 | 0.901 | 0.91 MB |
| `pose_drift_m = 0.02` | never | 0.828 | 0.884 | 0.682 | 1.29 MB |
| `flight_time_s = 60` | 60 s | 0.983 | 1.000 | 0.969 | 0.40 MB |
| `flight_time_s = 30` | never | 0.984 | 0.678 | 0.961 | 0.26 MB |

`pollard` with `duration_s = 400` and `drain_s = 60`, commit ab7d9fa (before the baseline):

| Setting | Usable at | Precision | Recall | Detail precision | Bytes into the tablet |
|---|---|---|---|---|---|
| Default | 325 s | 0.982 | 0.982 | 0.959 | 10.1 MB |
| `pose_drift_m = 0.005` | 335 s | 0.959 | 0.980 | 0.908 | 10.7 MB |
| `pose_drift_m = 0.01` | never | 0.873 | 0.942 | 0.709 | 10.8 MB |
| `flight_time_s = 150` | 315 s | 0.986 | 0.992 | 0.967 | 7.8 MB |
| `flight_time_s = 100` | never | 0.986 | 0.693 | 0.965 | 6.4 MB |

`pollard` with `duration_s = 240` and `drain_s = 30`, tag `baseline`:

| Setting | Usable at | Precision | Recall | Detail precision | Bytes into the tablet |
|---|---|---|---|---|---|
| Default | 160 s | 0.999 | 1.000 | 0.998 | 2.8 MB |
| `pose_drift_m = 0.005` | 160 s | 0.994 | 0.996 | 0.983 | 3.1 MB |
| `pose_drift_m = 0.01` | 170 s | 0.942 | 0.945 | 0.876 | 3.4 MB |
| `flight_time_s = 150` | 160 s | 0.999 | 0.992 | 0.998 | 2.5 MB |

- The map stayed usable where the drift's sigma per axis at the end of the mission was up to 0.15 m,
  which is the tolerance, and failed at 0.20 m and more. Drift grows with time, so these shortened
  missions understate it: over 1,200 s, a `pose_drift_m` of 0.005 reaches 0.17 m. That was not run.
- Drift also costs bandwidth: on `demo`, up to twice the bytes into the tablet.
- Stopping the scouts near the end of their first sweep cut the tablet's bytes by 11% to 40% at an
  equal F-score: patrols send updates that add no accuracy.
