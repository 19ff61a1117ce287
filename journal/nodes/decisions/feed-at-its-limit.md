# The feed at its limit

All figures are simulated, one run each.

## Where the time goes

`field`, seed 9702 with `sensor.thermal`, at b1228634: usable at 175 s and explored at 136 s, against a limit of 103 to 121 s. One pass of views is 12.4 s of the tablet's air.

| Phase, s | Count | Half | 90% | Last |
|---|---|---|---|---|
| Replicas landed | 43 | 74 | 112 | 146 |
| Shards committing | 48 | 74 | 122 | 132 |
| Scouts on their floor | 174 | 89 | 110 | 128 |
| Floors explored | 12 | 128 | 136 | 136 |
| Floors usable on the tablet | 12 | 160 | 170 | 175 |

| Wait of a floor's last tenth, s | On the scout | Read | Write | On the leader | In the mesh |
|---|---|---|---|---|---|
| Floors 0 to 8 | 6 to 12 | 1 to 3 | 1 to 3 | 3 to 9 | 1 to 4 |
| Floors 9 to 11 | 11 to 13 | 4 to 12 | 7 to 8 | 1 to 8 | 4 to 15 |

Scouts compute 27% of the time, the busiest relay sends or receives for 46%, and the tablet for 27%. **The top floors are last because of their own relays, not the feed:** appends are 37 to 49% of the traffic of
the four busiest there, and views 3 to 13%. Appends and their replies are 37% of all payload bytes on the air from 135 to 190 s, and views 27%.

## Markings follow in a second view

A tile with any appearance went at full quality, with plain colour and finer distances for all of its surface. By 170 s, those were 6% of the views and 19% of the bytes: 71 of 371 kB. Only a seventh of such a view is its texture.
A sign's view also counted as 4 m² for 70 bytes, and took 180.

While the map grows, a view now carries appearance only if the sign gains more than the geometry. The sign follows, as 1.5 m². A person's picture still goes at once. On an idle feed this costs one more view for each such tile.
`tests/nodes/feed/test_marking_order.py` shows the order.

## A model of `field-1000`

The mission takes CPU hours. So we replayed the tile histories of `field` seed 5101, with each version's real gain and bytes, through the feed's queues and controller on the bare mesh of 192 relays.
Each floor grows from 150 to 280 s, and the lowest floors carry other traffic. It has the mission's symptoms: an intake that falls from 10 to 6.5 kB/s, a price of 2,500, and a p90 of 20 s in the mesh.
The last floor is on the leaders at 287 s. With a single queue in place of the mesh, it is on the tablet at:

| Order of the views | 6.5 kB/s | 8 kB/s | 9 kB/s |
|---|---|---|---|
| The product's | 351 | | 318 |
| One central queue by gain per byte | 354 | 322 | 308 |
| And upright surface counts three or four times | 345 | 321 | 307 |
| Incomplete tiles count a twentieth | 381 | 335 | |
| An oracle, which knows each tile's last version | 346 | 318 | |

**The order is worth under 10 s, and each kB/s or each 12% of the bytes about 15 s.** So a higher gain for detail was not built. On `field`, the detail recall passes a few seconds after the recall.
Headers are 15 of a view's 74 bytes, and we saw only 3 to save.

## A shard states its next batch's gain

The price was computed from each shard's last batch. While a backlog drains, the best tiles go first, so the next batch gains half as much, and the mesh stood half idle. A batch now states the best batch that it leaves,
plus what has arrived since its predecessor. That is the old value while the backlog is steady or empty.

| | Before | After |
|---|---|---|
| 64 relays drain uneven gains, on a mesh of 13 kB/s: intake from 20 to 40 s | 6.4 kB/s | 9.7 kB/s |
| Tiles left after 40 s, of 4,096 | 1,077 | 207 |
| The overload test's p90 in the mesh, four seeds at two loads | 7.5 to 9.4 s | 6.1 to 8.5 s |
| Its intake | 2.1 to 2.6 kB/s | 2.1 to 2.4 kB/s |
| The model's last and mean floor, seed 1 | 334; 324 s | 328; 320 s |
| Seed 2 | 322; 315 s | 322; 314 s |

## At full size

These runs are of a50c348e, which has the second view for markings and other changes to the mesh and the shards, but not the next batch's gain. So they are no ablation.

| Mission, seed | Usable; explored, s | At f9bb86ab | Floors explored: half, 90%, last | Floors usable | On the scout; acknowledged; to the tablet, median s |
|---|---|---|---|---|---|
| `field-1000`, 9621 | 325; 259 | 350; 259 | 245, 256, 259 | 320, 325, 325 | 18; 1.8; 13, against 26 |
| Five floors of that size with 520 drones, 7101 | 200; 173 | Not flown | 173, 173, 173 | 195, 200, 200 | 12; 2.5; 4.4 |
| `field`, 5102 | 165; 142 | 170; 150 | | | |
| `field`, 5101 | 205; 154 | 175; 150 | 129, 152, 154 | 155, 200, 205 | 14; 3.4; 5.2 |
| `field` with `sensor.thermal`, 9702 | 175; 139 | 175; 144 | | | |

**Signs come later on a congested site.** 30 s after `field-1000` was usable, 19% of its targets were legible, and 79% on the five floors; we have no earlier figure for either. Seed 9702 was legible at 205 s.
At 600 s it had 15.8 dB of the 22.1 that a detailed map needs. Nothing here addressed [that](colour-on-large-sites.md). From 175 to 600 s, bases took 38 MB of air and views 8.6 MB.

On the five floors, some writes still waited for their copies to spread from 62 to 196 s, and the acknowledgements' p99 was 49 s. We did not trace that.

## What did not work

| On the model | Result |
|---|---|
| A budget of up to twice the limit while batches wait over 4 s on the leaders (`experiments/backlog_budget.patch`) | 320; 314 s and 319; 311 s. But the overload test's p90 rose to 16 s, and `field-1000` 9621 took 330 s, with a median view delay of 23 s against 15 |
| The same, raised only while the mean delay is under 2 s | 326; 319 s and 321; 315 s, and 11 to 12 s in that test |
| A budget that integrates the delay, with three scales of the local factor | It winds up: prices of 5,000 to 15,000, and 3 to 5.5 kB/s at 260 s |
| A relay's quota of 900 bytes for each neighbour's views, not 4,500 | The same queues of 20 to 30 s |

## What stands in the way

- **Three relays reach the tablet,** and each must receive and send every byte: 3 to 5 kB/s each, and 10.3 kB/s together beside other traffic. One pass of `field-1000` is 1 MB with its headers, so 100 s of them.
  Their neighbours find them busy in 60 to 77% of the attempts, and one of those then holds 20 to 50 kB for 30 s, until it expires. More relays in the tablet's range, without shards of their own, are untried.
- **A backlog on an idle feed leaves at once,** at a price of 1, and then queues in the mesh for up to 30 s. Only a restarted tablet raises the price beforehand.
- **`field` in 150 s needs a faster flight.** It is explored at 136 to 157 s, and the uncongested floors then need 13 to 25 s.

## Seed 5101 of `field`

It takes 205 s at b1228634 as well, and the feed is not the cause. Four replicas of one quarter of the upper floors are missing or crashed. Two relays there each lead two shards, with followers in other quarters.
All those shards can commit by 144 s, but both relays have a load of 0.75 until 190 s, mostly of appends and copies to standbys, behind which deltas wait for up to 20 s. We did not find which commit changed that layout.
