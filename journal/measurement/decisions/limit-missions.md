# The missions at the limits

`python -m benchmarks.limit_missions NAME DIRECTORY --seed N` flies each, simulated, and prints its figures.

## The question for many machines

On one machine of 32 cores, seven of these missions at once advanced about 13 mission seconds a minute. After 25 minutes, the two that break the brief's 1,200 s had reached 380 and 390 s, on one seed each,
and `field-1000` and the wide deck had not been started. So one machine left open: **at full size and on new seeds, when do the missions with lost floors, one channel, a long partition and 1,000 drones become usable, and which limit holds them?**
Each run gets one machine of 8 cores. Simulated times do not depend on the machine.

## Before

At b1228634, on the seeds that were then used to find the causes:

| Mission | Seed | Result |
|---|---|---|
| `field` | 5101 | Usable at 205 s |
| `first-sortie` | 9701 | Usable at 175 s. 2% of the geometry deltas acknowledged within 60 s |
| `lost-floors`, without an operator | 9707 | Not usable by 480 s, with 17 shards stalled |
| `partition` | 9706 | Usable 120 s after the return |
| `one-channel` | 9704 | 29% of what was seen on the tablet at 420 s |
| `failover` | 9705 | A lost leader cost 37 s. Usable at 300 s |

## After

At 8da9578e, on new seeds. All runs were valid, and only `lost-floors` 8802 has audit violations. `lost-floors` was flown with `--operator`, and needed 0, 7 and 4 recoveries.
Later commits change only rare cases: replicas that rest at a floor's level, handovers, late tablets, gratings and "Cut off". On one of them, a78e230e, `lost-floors` 8802 repeated exactly.

| Mission | Seed | Usable, s | Seen enough, s | MB | Geometry acknowledged: median, p99, s | Within 60 s | Lost leader, s | Acknowledged and lost |
|---|---|---|---|---|---|---|---|---|
| `field` | 8801 | 180 | 159 | 32 | 2.1, 11 | 99% | 8 | 0 |
| `field` | 8802 | 165 | 134 | 33 | 2.2, 22 | 100% | 14 | 0 |
| `field` | 8803 | 180 | 157 | 33 | 2.1, 11 | 100% | 16 | 0 |
| `field` | 8804 | 170 | 134 | 39 | 2.9, 36 | 100% | 19 | 0 |
| `field` | 8805 | 165 | 141 | 28 | 1.9, 19 | 100% | 11 | 0 |
| `field` | 8806 | 175 | 150 | 32 | 2.1, 14 | 100% | 12 | 0 |
| `field` | 8807 | 185 | 157 | 32 | 2.1, 21 | 100% | 14 | 0 |
| `field` | 8808 | 170 | 149 | 32 | 2.2, 17 | 100% | 12 | 0 |
| `field` | 8809 | 165 | 140 | 31 | 2.1, 8 | 100% | 14 | 0 |
| `field-1000` | 8801 | 315 | 255 | 185 | 1.8, 13 | 100% | 11 | 0 |
| `wide-deck` | 8801 | 245 | 172 | 104 | 3.0, 132 | 94% | 26 | 0 |
| `first-sortie` | 8801 | 225 | 163 | 70 | 21.7, 129 | 78% | 19 | 0 |
| `first-sortie` | 8802 | 205 | 134 | 66 | 27.2, 174 | 73% | 24 | 0 |
| `short-radio-time` | 8801 | 200 | 161 | 59 | 23.7, 104 | 76% | 16 | 0 |
| `lost-floors` | 8801 | 240 | 175 | 59 | 3.2, 69 | 97% | 38 | 0 |
| `lost-floors` | 8802 | 295 | 155 | 80 | 3.3, 141 | 97% | 68 | 165 |
| `lost-floors` | 8803 | 325 | 170 | 87 | 3.6, 114 | 96% | 46 | 0 |
| `partition` | 8801 | 505 | 161 | 143 | 2.4, 162 | 96% | 12 | 0 |
| `partition` | 8802 | 515 | 134 | 140 | 2.5, 329 | 95% | 338 | 0 |
| `one-channel` | 8801 | 565 | 160 | 75 | 6.9, 320 | 90% | 80 | 0 |
| `one-channel` | 8802 | Not by 1,200 | 139 | 164 | 8.0, 940 | 77% | 50 | 0 |
| `one-channel` | 8803 | Not by 1,200 | 162 | 174 | 13.5, 954 | 75% | 59 | 0 |
| `failover` | 8801 | 345 | 161 | 105 | 3.1, 108 | 94% | 23 | 0 |
| `failover` | 8802 | 280 | 134 | 83 | 2.9, 118 | 91% | 45 | 0 |
| `people` | 8801 | 185 | 161 | 36 | 2.2, 14 | 100% | 13 | 0 |

- **Two losses were found only at this size:** [a replica on a sagging slab](../../replication/bugs/replica-on-a-sagging-slab-named-the-wrong-floor.md) on seed 7311, which is clean after its fix and usable at 390 s, and [a stalled shard's only copy](../../replication/bugs/stalled-shard-kept-one-copy.md), which is open.
- **Tuned seeds flatter.** One channel was usable on both seeds of its development, at 715 and 1,015 s, and on one of three new ones. The archive cost the map 15 s on its seed, and 40 and 45 s on new ones.
- `field` did not gain: its median of 170 s equals that of the last release on other seeds.
- Runs stop 30 s after the map is usable, without a drain. The three on one channel missed the "no loss" limit of 0.97 by their ends, with 0.90 to 0.94.
- `pollard-dropout` was flown only on its development seed; see [draining a backlog](../../nodes/decisions/draining-a-backlog.md).

## As real processes

`field` as 241 processes on an idle host of 32 cores, the two commits alternately. All six runs were valid and clean. A cell is usable, seen enough, MB, and the p99 of acknowledgements.

| Seed | b1228634 | 8da9578e |
|---|---|---|
| 8801 | 175; 158; 30; 36 | 180; 165; 30; 10 |
| 8802 | 155; 131; 29; 13 | 160; 137; 32; 23 |
| 8803 | 175; 150; 31; 18 | 190; 161; 35; 12 |

**Each seed is 5 to 15 s later,** and the flight accounts for it: 5 to 11 s. One run varies by about 10 s, so this may be chance. The suspect is scouts that relay at stations which only look vacant; not traced.

## Where the time goes

[The method](time-breakdown.md) is unchanged. The limit is the planned flight, or the partition's end at 430 s, plus a part of one pass of views; about 230 s with [lost floors](../../replication/decisions/lost-floors.md#where-the-time-went), and about 220 s on [one channel](../../network/decisions/saturated-channel.md).

| s, seed 8801 unless stated | `field` 8802 | `field-1000` | `first-sortie` | `lost-floors` | `partition` | `one-channel` 8802 |
|---|---|---|---|---|---|---|
| Drones launched: half, 90%, last | 30, 54, 60 | 125, 226, 250 | 30, 54, 60 | 27, 54, 60 | 30, 54, 60 | 30, 54, 60 |
| Replicas landed: half, 90%, last | 66, 114, 126 | 120, 150, 180 | 74, 120, 144 | 86, 136, 152 | 80, 124, 152 | 72, 118, 134 |
| Shards committing: half, 90%, last | 72, 120, 122 | 132, 162, 182 | 90, 134, 144 | 88, 182, 192 | 88, 206, 230 | 92, 150, 172 |
| Scouts on their floor: half, 90%, last | 81, 109, 130 | 198, 253, 286 | 96, 127, 156 | 103, 134, 162 | 100, 252, 416 | 70, 438, 460 |
| Scouts first acknowledged: half, 90%, last | 90, 120, 157 | 226, never, never | 133, 206, 251 | 109, 167, 209 | 106, 134, 274 | 130, 196, 368 |
| Floors explored: half, 90%, last | 125, 133, 134 | 241, 255, 255 | 131, 148, 163 | 143, 168, 175 | 137, 152, 161 | 124, 135, 139 |
| Floors usable on the tablet: half, 90%, last | 150, 165, 165 | 305, 310, 315 | 170, 225, 225 | 220, 235, 240 | 160, 500, 505 | 700, never, never |
| First seen to submitted: median, p99 | 11.0, 63 | 17.2, 138 | 13.5, 115 | 17.1, 121 | 21, 296 | 130, 964 |
| Submitted to acknowledged: median, p99 | 2.3, 24 | 1.7, 14.0 | 26, 137 | 3.2, 70 | 2.4, 168 | 6.3, 543 |
| Acknowledged to on the tablet: median, p99 | 3.4, 57 | 8.8, never | 0.0, 49 | 6.3, 94 | 2.7, 367 | 33, never |
| Scouts: % computing, sending, receiving | 26, 0.9, 5.1 | 16.3, 0.5, 5.8 | 29, 1.0, 5.6 | 29, 1.5, 5.2 | 27, 1.4, 4.3 | 10.4, 0.3, 1.5 |
| Replicas: % computing, sending, receiving | 8.9, 10.0, 11.0 | 4.7, 7.8, 8.2 | 8.9, 16.6, 14.1 | 8.0, 14.1, 12.8 | 6.2, 14.6, 12.0 | 1.6, 8.5, 6.3 |
| Busiest relay: % computing, sending, receiving | 6.8, 17.6, 17.2 | 7.0, 23, 20 | 10.3, 28, 24 | 7.8, 21, 20 | 7.5, 21, 18.5 | 1.4, 19.0, 10.8 |
| Tablet: % computing, sending, receiving | -, 4.3, 20 | -, 6.4, 28 | -, 5.0, 16.7 | -, 4.3, 18.8 | -, 5.4, 17.8 | -, 2.4, 7.0 |
| Planned flight; one pass of views | 125; 10.5 | 249; 36 | 128; 11.2 | 130; 11.4 | 130; 16.5 | 125; 13.6 |

No radio is busy for much over half of the time, so the machines mostly wait. The last floors were last because:

- `field`, `first-sortie`: their scouts arrive last. With a radio time, their views also share the relays with the logs.
- `wide-deck`: not traced. Another seed, 7101, followed its flight by only 27 s at a50c348e.
- `field-1000`: [the feed](../../nodes/decisions/feed-at-its-limit.md) passes three relays.
- `lost-floors`, `partition`: their shards must regain a quorum, or return to their scouts.
- `one-channel`: evidence waits on the scouts, and by the reports' diagnosis writes waited for their copies to spread until the end. Not traced.

## The second sortie

`incident`, seed 9701, with a thermal camera. Floors 3 and 4 collapse between the sorties.

- As packaged, at a50c348e: the first sortie acknowledged 44,338 deltas. 450 s after the second launch, tablet 0 was not usable: floor 3's precision had risen only from 0.82 to 0.85, and about 1,200 further deltas were acknowledged.
  That commit still has [the tablets' flood of backups](../../runtime/bugs/change-backups-filled-the-entrance.md).
- With `radio_time_s = 600`, at 8da9578e: **400 s after the second launch, that precision was still 0.82,** and 1,350 further deltas were acknowledged. So ending the flood was not enough, and tablet 0 went on showing the fallen floors. Not traced.

Neither run reached its end, so neither has an audit.
