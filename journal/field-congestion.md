# Why `field` congests on the transceiver, and an unfinished repair

Since the transceiver, no run of `field` has been usable. At fa18a41, two seeds were not by 340 s, after
114 to 127 MB. 71a136c, whose radio needed no host interval, took 225 to 250 s and 90 MB.
[The repair](../experiments/field_congestion.patch) applies to 816d399 with `git apply`. It is not in the
product, since it fails 16 tests. All figures are simulated, one run each, on the tuning seeds 303 and 304.

## Causes

- **Small writes.** Of 5,082 batches, 49% gained under 4 m², and together 1.6% of the area.
- **The feed took one chain of relays.** Routes minimized hops, so they used long links, and a frame takes 1.65
  attempts below 20 m but 3.4 at 35 m. In one run, 484 of 721 batches arrived. The worst link
  estimated its loss at 0.04 after 252 failed frames: `Link.handle_report` counts only deliveries. That is not repaired.
- **Shards span two floors,** although each floor has four stations. That costs about 15 more elections.
- **Distant first witnesses** delay the upper shards ([quiet consensus](quiet-consensus.md)).
- **Deafness.** Relays missed 193,000 frames, against 59,000 collided and 128,000 lost.

With four times the bit rate, seed 304 was usable at 190 s, 7 s after it was explored.

## Steps

Rows are cumulative, and their runs ended at 220 to 240 s. Most changes were not measured by themselves.

| Step | MB | Seed 303: worst floor's recall | Seed 304 |
|---|---|---|---|
| Witnesses near the shard; transit evidence waits for an idle channel (240 s) | 67 to 73 | 0.20 | 0.38 |
| No stall survey, fewer witness moves, later transit evidence, rarer beacons (240 s) | 65 to 68 | 0.42 | 0.61 |
| Shards by floor, larger least gains, appends every 2 s, backoff by load (220 s) | 47 | 0.18 | 0.53 |
| Short frames wait for more data from a load of 0.15, and timers stretch sooner | 41 | 0.41 | 0.58 |
| A link costs more if it is long or backlogged | 40 to 41 | 0.71 | Usable at 200 s, with 36 MB |
| Small views wait under load; a write delay of 5 s; the earlier beacons (225 s) | 42 | 0.77 | Usable at 200 s |
| A larger feed window with priority, and witnesses at the entrance again | 47 to 50 | 0.01 | Usable at 215 s |

Probing before every frame, a lower listening ratio, a write delay of 13 s and a longer linger showed no gain.

## What the patch still needs

It keeps the witnesses at the entrance, since near ones lose their quorum with a pack in flight. Its constants
differ from those of the last row, and it has no result on `field`, `pollard` or `field-demo`.

| Failing tests | Likely cause, not confirmed |
|---|---|
| `test_write_schedule` (2), `test_memory` (1) | They call the old signatures of `select_batch` and `select_tiles` |
| `nodes/test_stalls`, `test_recovery_page` | The slower survey of more than three silent shards |
| `replication/test_stalls` (6) | `_WITNESS_MOVE_COST` of 4 prevents the change of voters that they await |
| `test_delivery`, on one channel with bursts | Longer backoff lets a packet expire |
| `test_memory` (2), `test_scout`, `test_hot_tiles` (4.9% refused) | Larger least gains, and longer holds and batches, on small sites |
