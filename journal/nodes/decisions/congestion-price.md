# One price for views, reads and writes

All figures are simulated, one run each. Seed 3101 was the tuning seed.

## The problem

`field` was usable 24 to 48 s after it was explored, and `field-1000` never. The credit limited only views, at an equal rate for each
shard, and the scouts' waits were fixed by the plan. Nobody knew which part of the lag mattered.

## The parts of the lag

`python -m benchmarks.feed_lag` replays each tile's log for the area that each delta added. For each floor it finds the area at which the
floor passed, and when that much area had reached each stage. `field` before the change, in seconds:

| Floor | Seen at | On the scout | Read | Write and commit | On the leader | In the mesh |
|---|---|---|---|---|---|---|
| 0 | 135 | 8.4 | 0.8 | 1.3 | 1.8 | 0.8 |
| 5 | 151 | 13.4 | 0.6 | 1.7 | 3.5 | 5.2 |
| 9 | 160 | 13.9 | 3.6 | 3.0 | 0.2 | 2.3 |
| 10 | 174 | 9.4 | 5.1 | 2.6 | 2.1 | 2.3 |
| 11 | 186 | 5.9 | 1.1 | 2.5 | 4.0 | 1.3 |

The waits are longest when they buy least: a floor's last percents are small gains, and by then the radios are idle.

## Decision

Work of *b* kB that gains *g* m² waits price × *b* / *g* seconds. A shard with a backlog so sends at *g* / price, which is Kelly's
proportional fairness with area as the weight. [The architecture](../../../docs/architecture.md#admission-control) says who does what.

- **The price is computed, not searched for.** Each batch states its shard's demand, so the price is their sum over the budget. A controller
  that only multiplies needs eleven doublings from idle to `field-1000`'s peak, and each takes a flood of beacons.
- **The budget is measured.** The limit is one or two relays above the tablet, at 75% of their radios while the tablet is at 40 to 55%.
- **A node's own path corrects the price,** since one branch may stall while the others are free.
- **A late batch is not a lost one.** Its timeout grows with the measured queueing delay.
- **A batch's deltas share a packet.** Each had left as soon as it was fitted: 4,461 packets for 3,471 batches of reads before, and 2,900 to 3,300 in later runs.

## A model for the choices

A mission takes ten minutes, and its flights differ with every change. So we traced which reference voxels each scout's frames saw in two
runs, and replayed those through a model of reads, writes and the feed with fixed latencies, in 2 s a policy. For the earlier policy it gave
11,987 reads, 7,408 deltas and a lag of 19.7 s, against 12,305, 7,297 and 19.5 s in the run. Means of both traces, with an ample mesh:

| Policy | Lag of the last floor, s | Writes' air, MB |
|---|---|---|
| Before | 19.6 | 16.9 |
| The price on the leaders alone | 16.4 | 16.7 |
| And on scouts, fixed at 100; at 50 | 16.0; 11.8 | 16.7; 19.5 |
| Fixed at 60, and tiles join a batch at 40% of their cost | 11.6 | 17.6 |
| Scouts follow the price in full | 10.2 to 13.3 | 18.1 to 19.2 |
| The same with a mean of 15 s, at twice the price | 19.6 | 14.4 |

A second of lag costs about 0.6 MB, so the waits cannot buy the 25 MB that were the goal. With a mesh of 4.5 kB/s, and one that stands for `field-1000`:

| One change | 4.5 kB/s | `field-1000` |
|---|---|---|
| None | 15.2 | 51.2 |
| **Incomplete tiles count a quarter** | 13.2 | 47.1 |
| They count a tenth, for 20 s after their last change | 18.9 | 45.8 |
| A batch takes only tiles with 40% of its best gain, not 15% | 17.0 | 51.7 |
| With the quarter: shards that are 80% complete pay four times the price | 14.2 | 53.9 |

Writing transit evidence of the nearest floors after 20 s gained under 1 s on the last floor.

## What went wrong

- **Scouts that follow the price in full oscillate.** Their writes are the demand that sets it. In the model, doubling their price wrote *more* deltas.
- **Slowing scouts by the path's delay gained nothing.** In the first `field-1000`, evidence waited 23 to 35 s on the scouts, but views
  were two thirds of the busiest relays' bytes, and reads and writes under a tenth. Hence the fourth root.
- **A fixed budget of half the bit rate was twice too high.** The bare mesh carries 13 kB/s, but a mission's 4.5 to 8. Views waited 16 s in the median,
  106 expired, and 655 requests asked for late batches again: the floors were at 76 to 93% after 335 s.
- **A budget of 0.9 to 1.2 times the last intake spiralled down.** One relay held its batches for 22 s, the budget followed the intake to 3 kB/s, and
  the floors were at 68 to 88% after 335 s. The budget now follows the best intake of 45 s, and the median delay.
- **Demand that expired by the announced price was too low,** since a congested shard waits longer than that. The batch now states its wait.
- **A backlog window of 48 tiles in place of 16** did not drain `pollard-dropout`. It was 30% faster for 30 s, and then under half as fast: 50 s after the return,
  9.5 of 22 MB were left against 7.3, and 37 of 40 scouts had a backlog after 110 s. The mesh differed between the two runs too. Twenty to thirty radios are over
  70% busy with the others' redundant writes, which the price does not slow. That is the thing to try next.

## Late shards

With the faster flight, floors 0 to 9 lagged by 13 to 19 s, but the top floor by 26 s. Three of its shards could commit only 18 to 38 s after their first read. For two of them that read
came 20 s after the evidence, since scouts held it until the first leader had landed, while the followers stood one floor below. A scout that surveys a shard now sends one read
once any member has landed, which starts the election. On seed 3102, the two top floors' surface then waited 4 to 6 s on the scouts. That is one run, and no ablation.

## Results

The flight and the mesh changed in the same hours, so only `field-demo` isolates this change.

| Mission | `explored_s` | Usable, s | MB | Geometry acknowledgement p99, s |
|---|---|---|---|---|
| `field` 3101, before | 181 | 205 | 38 by 200 s | 12.1 |
| 3101, with the price and the faster flight | 140 | 180 | 37.5 until usable | 13.7 |
| 3102, and the earlier first read | 134 | 165 | 37 until usable | 17.6 |
| `field-1000` 3101, likewise | 257 | **325** | 203 until usable | 14.8 |

| `field-demo`, means of seeds 1 to 6, to 80 s | Lag, s | MB | Acknowledgement p99, s | Surface delay p90, s |
|---|---|---|---|---|
| Before | 14.8 | 3.11 | 12.9 | 17.2 |
| The price alone | 16.1 | 3.33 | 17.8 | 16.5 |
| On later code; with the earlier first read | 12.3; 13.6 | 3.38; 3.51 | 17.4; 17.6 | 17.1; 15.1 |
| **And a site price of 8, not 2.6** | 11.8 | 3.35 | 13.8 | 13.9 |

A lower price was slower there, since small batches load the few replicas. These seeds chose that price, and it applies only to shared channels, where it was measured.
Elsewhere it also broke a test whose scout, with 750 kB, has about 4 kB for evidence out of range: two more deltas in flight took all of it.

`python -m benchmarks.feed_overload` offers views on the bare mesh of 192 relays, reached within 20 s and held for 100 s. Its delays include the ramp:

| Offered, kB/s | Intake, kB/s | Delay in the mesh p50, p90, s |
|---|---|---|
| 14 | 13.1 | 1.6, 3.6 |
| 56 | 13.0 | 4.1, 19.7 |

The intake holds at four times the capacity, but the ramp overshoots: the budget falls only once batches arrive late. On earlier code at 40 kB/s, the p90 was 3 to 8 s after the first 40 s.

## The roofline

One pass is a view of each tile: 58 B and 13 B of header.

| | `field` | `field-1000` |
|---|---|---|
| One pass | 218 kB | 872 kB |
| At the tablet's radio, 19.9 kB/s after loss and frame overhead | 11 s | 44 s |
| At the bare mesh's 14 kB/s | 16 s | 62 s |
| At the mission's best 30 s: 6.2 and 9.9 kB/s | 35 s | 88 s |
| Received until usable | About 490 kB | About 1,290 kB |
| From first seen to stored, with no wait on a scout or a leader (estimate) | 5 s | 8 s |
| Measured, on floors whose shards started in time | 13 to 22 s | 31 to 61 s |

`field` is bound by its waits, which trade against air, and by its late shards. `field-1000` is bound by the feed from 200 s on: its floors are on the leaders by 286 s, and wait 13 to 38 s more there.
It receives 1.5 passes, at half of the tablet's radio. What stands in the way:

- **Three relays reach the tablet,** and are 63 to 76% busy. Views are half of the five busiest relays' bytes but a tenth of their packets; the rest is reads, conflict queries,
  appends, positions and registers.
- **Admission control is not tight in a mission.** From 240 to 300 s, views spent 11 to 25 s in the mesh at the p90, and the intake fell from 9.1 to 6.5 kB/s while the price rose to 2,200.
  It was 4.4 kB/s at 310 s, with tiles still waiting: a shard's demand counts for twice its last wait, so the price falls too slowly at the end.
- **Conflict queries are a fifth of all hops.** Most name openings that the map does not cover, and get no reply. They cannot wait, since the frames that prove a collapse expire.

## A price that falls sooner

We drained a backlog on the bare mesh of 192 relays: 28 kB/s of views with uneven gains for 50 s, and then none. The overload is that of the test, 10 kB/s on a mesh of 2.5, with four seeds.

| Option | 95% of the area, s | Intake from 60 to 110 s, kB/s | Overload's p90, s |
|---|---|---|---|
| Before: a shard's demand counts for twice its last wait | 82 | 4.6 | 6.6 to 9.0 |
| **That wait shrinks with the price, and the demand fades once a batch is overdue** | 76 | 6.9 | 6.9 to 8.4 |
| That, and a batch states its remaining backlog | 76 | 8.6 | |
| A factor that halves the price while queues are short and the intake is under 80% of its recent best | 73 | 10.0 | **12.7 to 23.6** |
| The same under 60% | | | 9.3 to 11.3 |

The factor looked best until the overload test failed: the best of fifteen noisy intervals is more than the mesh can sustain, so the factor kept driving it into queues.

## Hot tiles

With 50 scouts on 18 tiles, the new batches had 2.1 to 2.3% of their deltas refused, and 3.1% at a higher price, against a limit of 2%. The remainder of one refused delta then waited
98 s as a small gain. A site so crowded that over 16 scouts see each tile now asks for grants, which gave 0 to 0.9% on four seeds, and a refused delta's remainder is written at once.
