# Figures of release 0.1.0

These are the measurements of release 0.1.0, whose stations, routes and shards were planned from the true building.
They are the reference for the self-organizing swarm. Its comparisons with other systems, its runs at 1,000 drones
and its other conditions have not been repeated.

Unless a section says otherwise, figures are from real processes on one machine with 8 AMD EPYC cores,
on seeds 101 to 105, which no tuning used. They are medians, with the worst seed in brackets. Times are
mission seconds, and the map is scored every 5 s. Every audit was clean.

The five `pollard-dropout` seeds and the alternatives ran at commit `4778f07`, and the rest at `d6b844a`. The two
differ only for a backlog that lasts over 180 s. Later commits do not change how the nodes behave.
The [baseline](baseline.md) is commit `8ee1b2e`.

## `pollard`

```sh
tilemesh run pollard --seed 101 --output runs/pollard --no-viewer --stop-when-usable
python -m benchmarks.alternatives voxel-streaming pollard --seed 101 --output runs/voxels --stop-when-usable
python -m benchmarks.alternatives model-averaging pollard --seed 101 --output runs/averaging --stop-when-usable
```

| | Tilemesh | Baseline | Voxel streaming | Model averaging | Physical limit |
|---|---|---|---|---|---|
| Usable after, s | **150** (150) | 155 (155) | 150 (150) | 190 (190) | 141 (143): the flight |
| Into the tablet by then, MB | 1.21 (1.26) | 1.65 (1.74) | 1.10 (1.13) | 1.00 (1.02) | 0.32: each view once |
| Surface delay p90, s | 12 (12) | 17 (20) | 37 (40) | 141 (144) | |
| Acknowledgement p99, s | 2.0 (3.0) | 2.4 (3.3) | | | |
| F-score at 0.10 m, 30 s later | 0.991 (0.991) | 0.992 (0.992) | 0.877 (0.876) | 0.975 (0.971) | 0.997: central training |
| Replicated | Yes | Yes | No | No | |

Tilemesh is within 7% of the flight bound. It does not halve voxel streaming's time, which would be
below that bound, nor its bytes ([why](../../nodes/decisions/tablet-feed.md#time-against-bytes)). The alternatives
use the same flights, radio, mesh and scorer ([their tuning](alternatives.md)).

![Recall on the worst floor over mission time, seed 101](../../../docs/images/coverage.png)

`python benchmarks/coverage_plot.py` draws this from the run directories. Each run's `report.html` shows
where its bytes and seconds went.

### Alternating runs against the baseline

The two commits in turn on an otherwise idle machine of 32 cores, seeds 201 to 203:
`tilemesh run pollard --speed 1 --no-viewer --set duration_s=170 --set drain_s=0`.

| | Baseline | Tilemesh |
|---|---|---|
| Usable after, s | 155, 155, 155 | 150, 155, 150 |
| Into the tablet by then, MB | 1.73, 1.65, 1.74 | 1.21, 1.22, 1.19 |
| Sent by all radios, MB | 51, 52, 51 | 31, 31, 30 |
| Surface delay p90, s | 16, 17, 16 | 12, 12, 12 |
| Acknowledgement p99, s | 2.3, 2.5, 2.4 | 2.3, 2.4, 1.9 |
| Host processor time, s | 968, 1,006, 933 | 661, 684, 646 |

The gain in time is one scoring step at most, and the acknowledgement tail is unchanged.

### Final quality and host cost

One whole mission of 1,200 s (`tilemesh run pollard --seed 101 --no-viewer`), against
`python benchmarks/central_training.py pollard --seed 101`:

| Measure | Result | Target |
|---|---|---|
| F-score at 0.10 m | 0.994, against 0.997 | Within 0.02 |
| Colour PSNR | 22.9 dB, against 23.1 dB | Within 2 dB |
| Speed on 8 cores | Real time, with 2.3 cores on average | Real time on 16 |
| Set-up and scoring, with compiled kernels | 37 s | 90 s |
| Host memory (PSS) | 3.3 GB | 12 GB |

## Roofline

`python benchmarks/roofline.py runs/pollard` gives the time for which each resource was busy before the
map was usable. No radio or chip is busy for even half of that time, so the flight is the bottleneck.

| Resource | Busy, s |
|---|---|
| The flight, until it has seen enough | 141 |
| The busiest replica's radio | 64 |
| The four relays next to the tablet, mean | 51 |
| The tablet's radio, as flown | 47 |
| Replicas' radios, mean | 29 |
| The busiest replica's chip | 16 |
| The tablet's radio, if each view were sent once | 10 |
| The busiest scout's chip | 6 |

## `demo`

On 2 cores, in real time, seeds 1, 102 and 103 were usable after 55, 55 and 60 s; the target is 120 s.
Seeds 201 to 224, simulated, were all usable after 45 to 60 s, and ended with every hole open.

## `pollard-dropout`

`tilemesh run pollard-dropout --seed 101 --set duration_s=600 --set drain_s=0`, at speeds of 0.82 to 0.95.
Forty scouts return at 400 s with at least 1.52 MB each, on bases up to 1,626 versions old. All runs are valid.

| Measure | Result | Target |
|---|---|---|
| Usable after, s | 410 (415) | 520 |
| Backlogs drained in, s | 93 (101) | 180 |
| Connected scouts' acknowledgement p99 during the drain, over that before | 1.1 (1.3) | 2 |
| `backlog_recall`; `final_recall` | 0.993 (0.986); 1.000 | 0.95; 0.97 |
| Peak memory of a drone, MB | 2.03 | 2.10 |
| Radio use of the hot tile's replicas before the return | 86% (85%) | 80% |
| Longest wait for one write grant, s | 65 (71) | |
| Largest fall of any floor's score after the return | 0.0005 (0.0007) | None due to the backlogs |

The whole mission (seed 106, 32 cores) is valid too, and its backlogs drained in 89 s. No score fell by more than
0.0004 during that drain, which is [the drift](../../nodes/decisions/dropouts.md#does-a-floor-get-worse) of any 90 s without one.

## Scale

Twelve floors at about 200 m² per drone, seed 101 (240 drones: all five seeds), summarized by
`benchmarks/roofline.py`. The 60-drone run is `pollard --set swarm.drones=60 --set building.width_m=32
--set building.depth_m=32`. `pollard-1000` ran on one machine of 32 cores, at a speed of 0.94.

| | 60 drones | 240 drones | 1,000 drones |
|---|---|---|---|
| Usable after, s | 145 | 150 | 270 |
| Flight bound, s | 137 | 141 | 250 |
| Replica's peak memory, mean (largest), kB | 1,360 (1,421) | 1,353 (1,526) | 1,389 (1,618) |
| Scout's peak memory, mean (largest), kB | 847 (1,053) | 961 (1,217) | 1,098 (1,464) |
| Control traffic per replica; per scout, B/s | 155; 2.9 | 126; 2.7 | 89; 3.1 |
| Acknowledgement p50; p99, s | 0.23; 3.1 | 0.20; 2.0 | 0.17; 2.6 |
| Busiest replica's radio, s | 47 | 64 | 192 |

[The journal](../../nodes/decisions/scale.md) explains the trends, the run on eight machines under power cuts, and
what would stop 10,000 drones.

## Other conditions

`tilemesh simulate pollard --set ...`, one run each of 185 to 300 s.

| Setting | Seed | Usable, s | Flight bound, s | Acknowledgement p99, s |
|---|---|---|---|---|
| 30 floors of 20 x 20 m | 131 | 145 | 131 | 2.2 |
| 2 floors of 160 x 150 m | 132 | 185 | 177 | 5.2 |
| `building.collapse=0.7` | 133 | 150 | 140 | 1.7 |
| `radio.frame_bytes=127` | 134 | 150 | 140 | 1.9 |
| `radio.burst_frames=8` | 135 | 150 | 141 | 2.4 |
| `radio.loss=0.5` | 136 | 155 | 141 | 8.9 |
| `sensor.depth_noise=0.03`, `sensor.pose_noise_m=0.05` | 137 | 150 | 141 | 4.3 |
| `radio.bitrate_kbit_s=100` | 138 | 160 | 142 | 19 |
| `swarm.flight_time_s=150` | 101 | 150 | 139 | 2.0 |
| `swarm.flight_time_s=100` | 101 | Never | 139 | 2.1 |

## Later figures that were not measured again

These stood in the manual until the mesh's redesign had outdated them.

| Mission | Seeds | Usable, s | Target, s | Seen enough, s | Sent until usable, MB | Acknowledgement p99, s |
|---|---|---|---|---|---|---|
| `pollard` | 5 | 160 (165) | 160 | 142 (148) | 31 (32) | 13 (21) |
| `pollard` on 16 shared channels | 5 | 225 (265) | 175 | 142 (148) | 86 (101) | 117 (147) |

Of 35 random missions of the third release (`python -m benchmarks.random_missions fly 1300 1335 --stop-when-usable`), 32 became usable, after a median of
2.9 times their planned flight. Two of the others had one channel at 40% loss, and the third was too imprecise under drift.
Five ended with unanswered deltas, and in one of those a delta had two copies, not three.
