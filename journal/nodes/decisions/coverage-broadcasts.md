# Leaders broadcast their coverage, and a lower price is slower

All figures are of `field`, simulated, one run each, on tuning seeds.

## The problem

`field` was usable 23 to 57 s after it was explored, although no radio was half busy. The obvious guess was that scouts and leaders hold their work
for too long. We traced every read of seed 3202 with the gain that the scout had predicted and the gain that it found:

| Reads by 200 s | Count | Predicted, m² | Found, m² | Under 1 m² |
|---|---|---|---|---|
| Of a tile that the scout took for blank | 9,876 | 14.1 | 10.2 | 33% |
| Of those, really blank | 45% | | | |
| First reads of a tile known to be complete | 670 | 1.0 | 1.0 | 67% |

The forecast was right where it had news, but it seldom had any. Coverage came only with a base, and the leader measured at most six changed tiles for each
reply. From 180 to 200 s, 2,857 reads were for 33,400 m² of novelty, and wrote 2,000.

## Decision

A leader broadcasts 4 bits for each tile, a logarithmic count of its unknown cells, on the scouts' one channel: 2 s after a change, and every 5 s while the shard
is read. That is one unacknowledged frame of 60 bytes. A scout that reads from afar still gets the page with its bases.

A scout predicts that the share (map's unknown cells + 10) / (its own + 10) of its novelty is new. The constant fits the two complete levels of the trace.
Its own count includes its own deltas, which had lowered its forecasts before. A tile that only an earlier sortie has seen counts as blank, since it may have changed.

## Results

Counts are until 20 s after the building was explored. The lag is from a floor's pass in the frames to its pass on the tablet.

| Code | Seed | Usable; explored, s | Median floor's lag; top three, s | Hops | Reads |
|---|---|---|---|---|---|
| Before | 3202 | 185; 157 | 20; 20, 19, 24 | 90,000 | 13,600 |
| Before | 3203, 3206 | 180; 142 and 195; 150 | | | |
| **Broadcasts** | 3203 | 175; 146 | 23; 25, 30, 25 | 77,000 | 11,000 |
| | 3206 | 175; 145 | 20; 18, 29, 26 | 76,000 | 10,300 |

On seed 3202, the reads from 160 to 180 s fell from 2,691 to 1,511.

## A lower price is slower

With the broadcasts, on seeds 3203 and 3206, flown to 200 s:

| Scouts' price; least wait, s; least remainder, m² | Views' price | Lag of floors 0 to 3, s | Of the top three, s | Hops |
|---|---|---|---|---|
| **55; 1.5; 3** | **1** | 23; 18 | **27; 24** | 77,000; 76,000 |
| 20; 4; 3 | 0.6 | 14; 14 | over 57; 34 | 85,000; 94,000 |
| 20; 2.5; 1 | 0.6 | 15; 12 | 50; 42 | 79,000; 93,000 |
| 20; 2.5; 1 | 0.25 | 20; 15 | over 59; over 47 | 88,000; 95,000 |
| 8; 3; 0.5 | 0.6 | 15; 24 | over 62; 42 | 92,000; 106,000 |

The guess was wrong. Shorter waits gain 6 to 9 s on the floors that are mapped first, while the air is free, and lose 10 to 35 s on the floors that decide. Those are
mapped together, by 70 scouts, while their shards still elect leaders and move members. A radio's mean use hides this: a relay that is away on a session channel, or
whose channel is taken, is not busy but cannot be reached. What the leaders saved at a lower price, the views then waited in the mesh: 4.2 + 1.8 s became 3.0 + 2.6 s.

## The cost, and what is left

On seed 3202 with the faster elections, the map was usable at 180 s and explored at 156 s, after 60,000 hops. The top three floors lagged 15 to 20 s: 6.2 s on the scout, 1.2 reading, 2.0 writing,
3.0 on the leader and 2.7 in the mesh. The top floor's detail recall then stood at 0.849 for one more sample.

**Floors 1 to 8 now lag 18 to 39 s, against 12 to 25 s.** Of the detail that had been seen when they were explored, 3 to 7% was missing 40 s later, against 2 to 4%. The likely cause is that the reads in vain
had also carried small gains, which now wait for their price. Those floors had slack here, but one passed only 4 s before the top floor's surface did. Untried: a lower
price for a floor that is 75 to 92% known, with a higher one before and after.

## Shorter waits again, once the shards start sooner

Each variant changes one constant of f9bb86ab. A cell is usable and explored in s, the mean lag of a floor, and MB until usable. None was kept.

| Variant | Seed 3304 | Seed 3307 |
|---|---|---|
| **None** | 175; 142; 25.0; 32.5 | 175; 148; 22.9; 30.3 |
| A residual of 25 cells, not 10 | 180; 143; 26.6; 34.3 | 170; 147; 21.4; 29.0 |
| A scouts' price of 30, not 55 | 200; 140; 28.8; 42.9 | 170; 149; 21.4; 32.2 |
| A gain exponent of 1, not 1.3 | | 175; 145; 23.4; 32.1 |

The residual changes the lag by 1.5 s in either direction, so it does not explain the middle floors. The lower price shortened the scouts' wait on seed 3307's last floors from 10 s to 7 or 8 s, and their views then waited 8 to 9 s on the leaders.
On seed 3304, three shards lost their leaders at 110 and 120 s and needed 26 to 36 s to commit again, against one and 18 s at the usual price.

Two things were wrong in the guess above:

- **Part of a middle floor's lag is no wait.** Its time of exploration counts the frames of passing scouts, whose evidence is deferred. On seed 3304, floor 7 was explored at 129 s, but the surface with which it passed had been seen only by 150 s.
  That surface took 23 s to the tablet, and the top floor's took 20 s.
- **The slowest seed was not slow by its price.** Its packets were dropped at [dead ends](../../network/decisions/dead-ends.md).

In 19 of the 20 runs here and in that entry, the last sample that was not usable missed the detail recall. Untried: a higher gain for surface away from floors and ceilings.
