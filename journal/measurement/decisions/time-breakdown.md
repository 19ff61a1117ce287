# Where the time goes

`python -m benchmarks.time_breakdown RUN` prints these tables from a finished run. Times are mission seconds. The newest measurement comes first.

**The limit** of `field` is 103 to 121 s: the launch of one drone in 0.25 s, the shortest ways through the true holes at 1 m/s, and perfect lanes of 11.7 to 8 m, all without debris. The
"planned flight" is a real flight that knows the building. One pass of views is the tablet's air time for each tile once, at 30% loss; it can overlap the flight.

**Method.** Motion comes from the true trajectories, and a drone's floor is the one on which it stayed longest. Destroyed drones are left out. Computing is the charged operations, and sending and receiving are the
charged air time; both overlap the flight. The table of percentages covers the time until 90% of the floors are usable. No disk call takes mission time, since only the chip and the radio are modelled.

## `field` against the fourth release

The two commits ran alternately on one idle machine of 32 cores, three seeds at a time, simulated and without a page. Nobody had tuned on these seeds. A cell is usable, explored, MB until usable, and the acknowledgements' p99. All audits were clean.

| Seed | dc459b5 | 2a199b2e | Its last floors | As real processes |
|---|---|---|---|---|
| 3401 | 200; 166; 40; 19 | 175; 137; 32; 37 | 10 | 175; 140; 31; 12 |
| 3402 | 300; 197; 83; 65 | 170; 143; 31; 21 | 11 | 175; 140; 33; 33 |
| 3403 | 235; 190; 51; 15 | 165; 147; 28; 17 | 11 | 165; 143; 29; 12 |
| 3404 | 210; 176; 44; 16 | 160; 136; 28; 18 | 2, 5, 6, 9, 10, 11 | |
| 3405 | 215; 189; 43; 9 | 175; 153; 30; 18 | 10, 11 | |
| 3406 | Not by 360; 192; 110 by then; 40 | 205; 158; 43; 27 | 11 | |
| 3407 | 205; 169; 46; 13 | 170; 144; 32; 31 | 11 | |
| 3408 | 270; 168; 74; 38 | 175; 143; 33; 18 | 9 | |
| 3409 | 205; 171; 48; 13 | 175; 142; 31; 12 | 11 | |
| Median | 215; 176; 48; 16 | 175; 143; 31; 18 | | |

Every seed is sooner, by 25 s or more. **The release's median is 215 s on these seeds, not the 265 s that nine others gave it,** so the gain is 40 s, and 33 s of it are the flight's. The median lag fell from 36 to 27 s, and the worst from over 168 to 47 s.
The acknowledgements' p99 has not improved. A batch took 365, 412 and 308 s of wall time before, and 285, 300 and 265 s after. Collisions rose from 3 to 5 of 2,160 drones.

Seed 3401 as real processes took 1.4 to 1.7 times the limit:

| Usable, s | Explored, s | Planned flight, s | One pass of views, s of air | MB |
| --- | --- | --- | --- | --- |
| 175 | 140 | 126 | 11.3 | 39 |

| Phase, s | Count | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Drones launched | 219 | 30 | 53 | 60 |
| Replicas landed | 44 | 72 | 116 | 142 |
| Shards committing | 48 | 80 | 110 | 126 |
| Scouts on their floor | 175 | 90 | 118 | 138 |
| Scouts first acknowledged | 175 | 98 | 130 | 159 |
| Floors explored | 12 | 127 | 136 | 140 |
| Floors usable on the tablet | 12 | 150 | 165 | 175 |

| Geometry delta, s | Median | 90% | 99% |
| --- | --- | --- | --- |
| First seen to submitted | 11.2 | 34 | 72 |
| Submitted to acknowledged | 2.0 | 4.1 | 10.6 |
| Acknowledged to on the tablet | 3.1 | 16.8 | 52 |

| % of 165 s | Computing | Sending | Receiving | Before launch | In transit | Moving on its floor | Still |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Scouts | 26 | 0.7 | 5.1 | 21 | 33 | 45 | 0.1 |
| Replicas | 8.7 | 9.2 | 10.6 | 3.6 | 32 | 9.7 | 55 |
| Busiest relay | 6.9 | 19.1 | 20 | 6.7 | 3.9 | 10.0 | 79 |
| Tablet |  | 3.9 | 18.9 |  |  |  |  |

| Floor | Scouts | Destroyed | Median arrival | Last relay | Explored | Usable |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 10 | 9 | 56 | 58 | 121 | 140 |
| 1 | 8 | 1 | 64 | 58 | 127 | 145 |
| 2 | 10 | 3 | 68 | 60 | 126 | 150 |
| 3 | 11 | 0 | 76 | 72 | 126 | 150 |
| 4 | 11 | 2 | 80 | 84 | 122 | 145 |
| 5 | 12 | 3 | 86 | 76 | 129 | 160 |
| 6 | 14 | 1 | 86 | 86 | 129 | 165 |
| 7 | 15 | 0 | 86 | 90 | 125 | 150 |
| 8 | 17 | 1 | 93 | 94 | 127 | 160 |
| 9 | 23 | 0 | 98 | 108 | 133 | 165 |
| 10 | 20 | 0 | 105 | 128 | 136 | 175 |
| 11 | 24 | 1 | 110 | 142 | 140 | 155 |

The scouts have seen every floor by 140 s. The rest is evidence that waits: 11 s on its scout in the median, and 34 s at the p90, against 2 s for consensus and 3 s for the feed.
[Voxel streaming](voxel-streaming-in-the-field.md) is usable 15 s sooner after the same flight time.

`field-1000`, seed 3401, was usable at 345 s and explored at 255 s, where its planned flight takes 246 s. It sent 218 MB, and a view waited 20 s in the median. So the feed is its limit, not the flight.

## `field` with early votes, coverage broadcasts and faster floor changes

Seed 3301 at 5e853eb2 with `sensor.thermal`, simulated: 1.5 to 1.8 times the limit. Without that sensor, the seed took 175 s.

| Usable, s | Explored, s | Planned flight, s | One pass of views, s of air | MB |
| --- | --- | --- | --- | --- |
| 185 | 155 | 129 | 12.8 | 42 |

| Phase, s | Count | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Drones launched | 217 | 30 | 54 | 60 |
| Replicas landed | 46 | 78 | 124 | 146 |
| Shards committing | 48 | 78 | 134 | 146 |
| Scouts on their floor | 171 | 99 | 128 | 152 |
| Scouts first acknowledged | 171 | 106 | 138 | 185 |
| Floors explored | 12 | 132 | 151 | 155 |
| Floors usable on the tablet | 12 | 165 | 175 | 185 |

| Geometry delta, s | Median | 90% | 99% |
| --- | --- | --- | --- |
| First seen to submitted | 11.5 | 35 | 75 |
| Submitted to acknowledged | 2.2 | 4.2 | 15.2 |
| Acknowledged to on the tablet | 4.0 | 21 | 54 |

| % of 175 s | Computing | Sending | Receiving | Before launch | In transit | Moving on its floor | Still |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Scouts | 27 | 0.8 | 5.4 | 21 | 37 | 43 | 0.1 |
| Replicas | 9.4 | 9.3 | 10.8 | 3.4 | 36 | 7.6 | 53 |
| Busiest relay | 8.8 | 17.1 | 18.5 | 6.0 | 18.9 | 3.4 | 72 |
| Tablet |  | 5.2 | 20 |  |  |  |  |

| Floor | Scouts | Destroyed | Median arrival | Last relay | Explored | Usable |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 11 | 14 | 50 | 64 | 119 | 135 |
| 1 | 12 | 0 | 76 | 58 | 128 | 160 |
| 2 | 8 | 0 | 77 | 58 | 129 | 165 |
| 3 | 11 | 1 | 86 | 60 | 134 | 165 |
| 4 | 9 | 2 | 88 | 78 | 130 | 155 |
| 5 | 14 | 1 | 96 | 84 | 132 | 160 |
| 6 | 13 | 2 | 95 | 92 | 135 | 165 |
| 7 | 15 | 0 | 98 | 122 | 132 | 165 |
| 8 | 14 | 2 | 106 | 106 | 134 | 175 |
| 9 | 20 | 0 | 115 | 124 | 147 | 170 |
| 10 | 20 | 1 | 116 | 134 | 151 | 185 |
| 11 | 24 | 0 | 126 | 146 | 155 | 175 |


Nine seeds that nobody had tuned on, one run each, with clean audits. A cell is usable, explored, MB until 30 s after usable, and the acknowledgements' p99. The first three seeds alternated with the earlier code.

| Seed | Before, 9d6f1a8f | 30481019 | Last floors |
|---|---|---|---|
| 3301 | 180; 151; 43; 17 | 175; 155; 36; 12 | 11 |
| 3302 | 230; 154; 55; 16 | 185; 157; 37; 18 | 10 |
| 3303 | 220; 167; 57; 32 | 175; 153; 39; 16 | 10 |
| 3304 | | 175; 142; 40; 26 | 7 |
| 3305 | | 210; 146; 50; 38 | 11 |
| 3306 | | 160; 132; 35; 10 | 3, 10 |
| 3307 | | 175; 148; 38; 19 | 5 |
| 3308 | | 165; 144; 36; 20 | 4, 9, 10, 11 |
| 3309 | | 160; 134; 35; 29 | 7, 9, 10 |

On the same seeds, the lag fell from 29, 76 and 53 s to 20, 28 and 22 s, and the flight hardly changed. The median of 175 s is of easier buildings than the 210 s below, which were explored at 162 s instead of 146 s.
The final recall, 30 s after usable, fell from 0.99 to 0.98. The p99 has not improved.

**What stands in the way.** Shards now commit as their replicas land. A middle floor is among the last in five of the nine runs, although it is seen 20 s before the top: its evidence waits on the scouts and for the feed.
Seed 3305's lag of 64 s came from [dead ends in the mesh](../../network/decisions/dead-ends.md). With detours out of them, it takes 180 s.

As 241 real processes, seed 3301 also took 175 s. `field-1000` (seed 3301) was explored at 275 s and usable at 340 s. Its lag of 65 s has hardly changed from 68 s on another seed, and its middle floors are last.

## `field` with shared passages, cheaper links and the congestion price

Seed 3201 at 98b3f7c9, simulated: 1.7 to 1.9 times the limit.

| Usable, s | Explored, s | Planned flight, s | One pass of views, s of air | MB |
| --- | --- | --- | --- | --- |
| 200 | 170 | 131 | 11.9 | 50 |

| Phase, s | Count | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Drones launched | 218 | 30 | 54 | 60 |
| Replicas landed | 42 | 86 | 132 | 164 |
| Shards committing | 48 | 92 | 144 | 154 |
| Scouts on their floor | 176 | 108 | 138 | 162 |
| Scouts first acknowledged | 176 | 116 | 154 | 188 |
| Floors explored | 12 | 135 | 162 | 170 |
| Floors usable on the tablet | 12 | 170 | 195 | 200 |

| Geometry delta, s | Median | 90% | 99% |
| --- | --- | --- | --- |
| First seen to submitted | 12.8 | 39 | 81 |
| Submitted to acknowledged | 2.4 | 5.5 | 19.0 |
| Acknowledged to on the tablet | 7.2 | 27 | 67 |

| % of 195 s | Computing | Sending | Receiving | Before launch | In transit | Moving on its floor | Still |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Scouts | 25 | 0.8 | 4.6 | 18.5 | 35 | 46 | 0.2 |
| Replicas | 8.5 | 11.6 | 11.4 | 3.0 | 36 | 6.3 | 55 |
| Busiest relay | 11.8 | 23 | 22 | 5.4 | 13.1 | 2.3 | 79 |
| Tablet |  | 4.7 | 18.2 |  |  |  |  |

The last floor is the top one: its scouts arrive at 136 s in the median, and its last relay lands at 164 s. Each floor reaches the tablet 18 to 47 s after it is seen, and the machines still mostly wait.

Nine seeds that nobody had tuned on, one run each, with clean audits. A cell is usable, explored, and MB until the run's end, 30 s after usable:

| Seed | Before, 3d04f1ae | 98b3f7c9 | c2d85811: elections start earlier |
|---|---|---|---|
| 3201 | 245; 199; 59 | 200; 170; 50 | |
| 3202 | | 185; 162; 46 | |
| 3203 | | 180; 142; 48 | |
| 3204 | | 210; 168; 48 | |
| 3205 | | 215; 158; 54 | |
| 3206 | | 195; 150; 50 | |
| 3207 | 230; 184; 55 | 265; 165; 74 | 220; 166; 58 |
| 3208 | 225; 188; 55 | 220; 145; 62 | 205; 144; 58 |
| 3209 | 240; 203; 51 | 250; 169; 65 | 230; 168; 55 |

The last column repeats the three slowest seeds of the one before it, so part of its gain over that is chance.

**The flight has become about 30 s faster, and the tablet only 10 to 20 s.** On the last three seeds, the lag grew from between 37 and 46 s to between 54 and 63 s, and the acknowledgements' p99 from between 7 and 15 s to between 16 and 35 s.
The tuning seeds were explored in a median of 142 s, and these in 162 s.

**What stands in the way.** In the nine runs, a shard first committed 8 s after waking in the median, 26 s at the p90 and 84 s at worst. A lost member cost 16 s in the median and 48 s at worst, in 97 outages.
Both are quorum rounds across the building, which now fall into the peak of the traffic.

## `field` before the work on speed

Seed 3201 at 3d04f1ae, simulated. It is one of the slow seeds: the median of six others was 210 s. It took 2.0 to 2.4 times the limit.

| Usable, s | Explored, s | Planned flight, s | One pass of views, s of air | MB |
| --- | --- | --- | --- | --- |
| 245 | 199 | 131 | 13.7 | 59 |

| Phase, s | Count | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Drones launched | 216 | 30 | 54 | 60 |
| Replicas landed | 42 | 88 | 150 | 198 |
| Shards committing | 48 | 92 | 166 | 180 |
| Scouts on their floor | 174 | 124 | 154 | 184 |
| Scouts first acknowledged | 174 | 137 | 188 | 249 |
| Floors explored | 12 | 149 | 176 | 199 |
| Floors usable on the tablet | 12 | 210 | 230 | 245 |

| Geometry delta, s | Median | 90% | 99% |
| --- | --- | --- | --- |
| First seen to submitted | 18.0 | 53 | 105 |
| Submitted to acknowledged | 2.2 | 7.2 | 20 |
| Acknowledged to on the tablet | 7.7 | 29 | 61 |

| % of 230 s | Computing | Sending | Receiving | Before launch | In transit | Moving on its floor | Still |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Scouts | 24 | 0.7 | 2.5 | 15.6 | 36 | 48 | 0.1 |
| Replicas | 7.1 | 12.0 | 10.6 | 2.5 | 33 | 5.2 | 60 |
| Busiest relay | 6.4 | 22 | 21 | 5.0 | 7.0 | 3.3 | 85 |
| Tablet |  | 5.6 | 16.1 |  |  |  |  |

| Floor | Scouts | Destroyed | Median arrival | Last relay | Explored | Usable |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 9 | 4 | 55 | 58 | 137 | 170 |
| 1 | 12 | 10 | 60 | 60 | 166 | 200 |
| 2 | 11 | 0 | 84 | 60 | 148 | 190 |
| 3 | 9 | 1 | 97 | 82 | 137 | 200 |
| 4 | 16 | 2 | 103 | 176 | 121 | 195 |
| 5 | 13 | 2 | 117 | 92 | 142 | 220 |
| 6 | 18 | 2 | 123 | 88 | 149 | 210 |
| 7 | 16 | 1 | 134 | 130 | 157 | 230 |
| 8 | 18 | 1 | 136 | 156 | 165 | 210 |
| 9 | 20 | 1 | 144 | 150 | 168 | 210 |
| 10 | 19 | 0 | 148 | 166 | 176 | 220 |
| 11 | 13 | 0 | 153 | 198 | 199 | 245 |

**The machines mostly wait.** No chip or radio is half busy. A scout spends 52% of its time before it reaches its floor, and its evidence then waits 18 s on the scout and 8 s for the feed, but only 2 s for consensus.
So the remedies are in coordination: shared ways up, and less holding of evidence and views.

**Why the last were last.** Floor 11 had 13 scouts where its neighbours had 19 and 20. They arrived last, and its last relay landed at 198 s. Floor 1 lost 10 drones to the scenario's fault, on their way up. Every floor, even the
first, reached the tablet 33 to 78 s after the scouts had seen it, so that lag is no tail.
