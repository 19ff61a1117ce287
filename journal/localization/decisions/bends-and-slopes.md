# Bends and slopes that passed for drift

**Decision.** A wall corrects the yaw only after it has proved straight, and a slab corrects the height
only while it proves level. Drift must be shown before a pose moves or the tablet warns. Every frame is
checked against the depth images of the five seconds before it.

## The problem

A corridor of 60 m that bends on a radius of 40 m moved **exact** poses by 4.6 m. The filter of
[pose-correction.md](pose-correction.md) assumed a few constant wall azimuths. To a drone in transit, an
azimuth that changes with position looks like a yaw that changes with time. Each residual was small
enough to pass the gate, so the yaw rate followed the bend, and a significant yaw rate then counted as
proof of drift. Gentler bends were worse, since the gate refused less. A floor with a slope of 1% did the
same to the height.

## Method

`tests/localization/buildings.py` warps a corridor and a hall into 14 buildings for tuning and 7 that were
first flown after the landmark model was fixed; only the noise estimate and the thresholds below came later. Four scouts fly each plan for 150 s (eight for 200 s in `demo` and
`pollard`), on cached frames with no shared map. Figures are the 90th percentile of the position error in
metres; jitter alone gives 0.05. "Drift" is `pose_drift_m = 0.02` and `yaw_drift_deg_min = 1`, on two or
three seeds. Differences under about 0.05 m are noise.

| Building | Exact, before | Exact, after | Drift, uncorrected | Before | After |
|---|---|---|---|---|---|
| Bend, radius 15 m | 0.77 | 0.05 | 0.57 | 0.92 | 0.44 |
| Bend, 40 m | 4.83 | 0.05 | 0.69 | 5.43 | 0.44 |
| Bend, 150 m | 10.27 | 0.05 | 0.65 | 10.13 | 0.51 |
| Bend, 600 m | 2.37 | 0.05 | 0.66 | 2.61 | 0.43 |
| Straight, then a bend | 1.71 | 0.05 | 0.79 | 2.53 | 0.47 |
| Kinks of 1.7 degrees | 6.22 | 0.05 | 0.67 | 6.35 | 0.52 |
| Bent hall | 1.64 | 0.05 | 0.59 | 2.38 | 0.23 |
| Round room | 0.14 | 0.05 | 0.57 | 0.43 | 0.42 |
| Slope of 1% | 0.51 | 0.05 | 0.87 | 0.53 | 0.54 |
| Tilted hall | 0.51 | 0.05 | 0.58 | 0.52 | 0.37 |
| Straight corridor | 0.05 | 0.05 | 0.65 | 0.28 | 0.46 |
| Straight hall | 0.05 | 0.05 | 0.59 | 0.12 | 0.22 |
| `demo` | 0.05 | 0.05 | 0.60 | 0.14 | 0.17 |
| `pollard` | 0.05 | 0.05 | 0.92 | 0.25 | 0.32 |
| Fire station | 0.05 | 0.05 | 0.57 | 0.26 | 0.38 |
| Ramp of 6% | 0.11 | 0.05 | 0.81 | 0.31 | 0.53 |
| Held out: 7, the tunnel and the duplex | | 0.05 in all | 0.55 to 0.64 | | 0.29 to 0.47, each below uncorrected |

The last six named rows are the price. A scout that flies one way cannot tell a bend of 2 km from its own yaw
rate, and the old filter gained by assuming that it was the latter. The new one also waits longer before
it corrects, which costs most with weak drift: at `pose_drift_m = 0.01` alone, `pollard` has 0.23 m against
0.20 before and 0.28 uncorrected. With yaw drift alone it has 0.49 against 0.19 and 0.63.

## Each change

| Change | Effect |
|---|---|
| Two gradient states for each heading | The main fix. Without them, and with the rest, the 40 m bend has 1.11 m under drift and the late bend 2.08, against 0.44 and 0.51 |
| A heading updates only its own states until its curvature is known to be under 1/500 m | Bends of 15 and 150 m: 0.52 and 0.94 became 0.27 and 0.50. A limit of 1/150 m gained nothing clear |
| A local plane's normal turns with the yaw estimate | Local planes had claimed to observe the absolute yaw. With them alone, the straight corridor went from 0.79, worse than uncorrected, to 0.41 |
| A slab's normals are averaged over about 24 sightings | Height error on the slope of 1%: 0.50 to 0.12. No cost on level floors |
| The drift test has hypotheses for attitude noise, and needs 95%, not 80% | No exact frame is corrected, against up to 71%. An old anchor was seen from farther away, so tilt had looked like an error that grows with age |
| A correction beyond its own 90% radius needs only 80% | Straight hall under drift: 0.24 to 0.22. At 60% it had 0.19, but noisy exact poses moved by up to 2 m |
| A scout's earlier points conflict only beyond the poses' uncertainty | Frames falsely lost in drifting corridors: 2 to 4% became 0 to 3% |

Failed:

- **Measuring a local plane along the mean of both normals,** which is exact on an arc, changed nothing.
- **Keeping local planes from updating the yaw** helped the round room (0.35), and made the 40 m and late bends worse
  than uncorrected (0.72 and 0.91). They are the only source of yaw there.
- **Shifting the stored points when the correction steps** did not remove the false alarms.
- **A fixed attitude noise of 0.5 degrees in the drift test** hid weak drift from sensors that have none.
- **128 states in place of 96** changed nothing.

## Other sensors

All 21 buildings were then flown with exact poses on new seeds and four sensors: as above, without attitude
noise, with 5 cm and 1 degree of pose noise, and with 32 x 24 pixels at twice the depth noise. The correction harmed
21 of these 84 cases, by up to 1.3 m. Nineteen had the noisy poses, since the filter assumed 2.5 cm and 0.5
degrees. It now takes the noise from the drift test, and a yaw rate must reach 5 sigma, not 4.

Four cases remain, at 0.06 (against 0.05), 0.14 and 0.26 (against 0.12) and 0.23 m (against 0.05). The last is the slope of 1%
with the coarse sensor, which takes too long to show the slope.

## The warning

A scout in a corridor often cannot rule drift out for a minute, and its radius then passes 1 m. Radii above 0.4 m
used to be reported at once, and stayed on the tablet if the scout landed undecided: exact missions showed
up to 1.2 m. They are now held until drift is shown, and then sent for the earlier writes too. A sensor that has not made
drift unlikely after 180 s sees too little, and reports them anyway.

A writer's own radius covered 73 to 94% of its frames, and with a margin of a fifth 78 to 99%, least in the duplex. A tile shows the largest radius
of its writers, which is what the missions in [docs/localization.md](../../../docs/localization.md) measure.

Before the noise estimate and that margin, one exploring mission in the 150 m bend had 0.92 m against 0.69 uncorrected, and
70% coverage; one in the late bend had 88%. With them the first had 0.40 m and 100%, and three new seeds 98 to 100%. Single
missions vary this much because all scouts adopt the first writer's error. `pollard` under drift had 0.31 m and was not usable by 210 s on
one seed (detail precision 0.82 on two floors), against 0.18 m and 155 to 170 s before. The missions in halls, round rooms, `demo` and
`field-demo` were flown before those two changes; `demo` then had 0.13 to 0.15 m and was usable from 50 to 60 s on five seeds.

Afterwards, four other seeds of `demo` were usable from 60 to 90 s, and one full run never was.
[straight-walls-and-lost-scouts.md](straight-walls-and-lost-scouts.md) finds the causes, and removes the timeout described below.

## A wrong pose within five seconds

Exact odometry is registered every 2 s, on tall walls only, and a turned scout's own new points soon outvoted
the old. The table gives the share of 40 flights, in five buildings, that stopped or were right again within 5 s.

| Error | Stopped within 5 s | Wrote wrongly for at most 5 s of the next 45, before | After |
|---|---|---|---|
| Turn of 8 degrees | 42% | 8% | 30% |
| Turn of 15 degrees | 85% | 10% | 52% |
| Turn of 40 degrees | 92% | 32% | 52% |
| Turn of 90 degrees | 95% | 42% | 42% |
| Step of 0.6 m | 85% | 72% | 85% |
| Step of 2 m | 100% | 95% | 95% |
| Slide of 2 m in 4 s | 90% | 40% | 78% |

The last column is low for turns because these flights have no shared map. A scout turned beyond the
search's 16 degrees resumes once it has contradicted nothing for 30 s, with a radius of 3 m.

- **Failed: comparing with the previous frame only.** A scanning scout turns 50 degrees a frame, so the overlap is
  small, and occlusion gave up to 100 false conflicts. Ten frames cover a whole turn, and only seeing *through* a point counts.
- **Bug:** a tolerance along the ray alone. At a grazing angle, jitter across the ray changes the depth by far more.
- **Failed: undoing the best-fitting motion.** One frame measured a turn of 40 degrees as anything from -122 to 140,
  and scouts resumed up to 17 m off. The fit now only shows that the pose, and not the building, has changed.
- The search then accepted wrong poses that aligned just over 35% of the wall points. A shift now needs 60%, and 3 s of frames.
- The check doubles the host's time per frame with exact poses, from 0.05 to 0.10 ms.

## The resulting landmarks

| Landmark | Fixes | Used only if |
|---|---|---|
| Wall directions, at any angles | Yaw and its rate | The walls have proved straight, since a bend looks like a drifting yaw |
| Tall walls, unbounded: a row of columns is one plane | Position across them | They have not proved bent |
| Floors and ceilings, which repeat at each floor level | Height | They are level |
| Any other plane, such as rubble, a ramp or a curved wall | The pose while it is in view | Always |
