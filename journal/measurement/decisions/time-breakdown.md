# Where the time goes

`python -m benchmarks.time_breakdown RUN` prints these tables from a finished run. Times are mission seconds. The newest measurement comes first.

**The limit** of `field` is 103 to 121 s: the launch of one drone in 0.25 s, the shortest ways through the true holes at 1 m/s, and perfect lanes of 11.7 to 8 m, all without debris. The
"planned flight" is a real flight that knows the building. One pass of views is the tablet's air time for each tile once, at 30% loss; it can overlap the flight.

**Method.** Motion comes from the true trajectories, and a drone's floor is the one on which it stayed longest. Destroyed drones are left out. Computing is the charged operations, and sending and receiving are the
charged air time; both overlap the flight. The last table but one covers the time until 90% of the floors are usable. No disk call takes mission time, since only the chip and the radio are modelled.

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
