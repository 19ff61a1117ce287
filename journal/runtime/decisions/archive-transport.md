# Getting every log to two tablets while the map grows

## Problem

With a radio time, an acknowledgement waits for two tablets' archives. In `incident`'s first sortie (seed 9701, b1228634), the first acknowledgement came after 200 s, and 2,875 of 26,620
deltas had one at 420 s. 2.2% of the geometry deltas were acknowledged within 60 s. `python -m benchmarks.archive_lag RUN` prints such a table:

| s | Submitted | Acknowledged | Archived by tablet 0 | By the next best tablet |
|---|---|---|---|---|
| 100 | 2,115 | 0 | 370 | 22 |
| 160 | 8,248 | 0 | 388 | 37 |
| 240 | 12,026 | 50 | 1,327 | 406 |
| 420 | 26,620 | 2,875 | 4,631 | 4,264 |

The archive waited for spare air time, which a further tablet never has while the map grows. Later, all five tablets fetched all logs from the leaders, in the lowest class, beside five feeds of colour.

## The roofline

| | |
|---|---|
| An entry on the air | 135 bytes while the map grows, of which 120 are the range-coded delta. 85 bytes over the whole 420 s |
| The peak | 140 entries a second from 100 to 120 s, or 19 kB/s |
| What 60 s demand | The 8,250 entries of the first 160 s by 220 s: 1.1 MB, or 8.2 kB/s from 85 s on, **for each copy** |
| The feed beside it | About 5 kB/s, which keeps the busiest relays of entrance 0 in use for 60 to 70% of the time. Relays saturate at about 75% |
| One chain of relays, otherwise idle | 6.9 kB/s |
| One tablet's radio | 15 kB/s, sent and received together |

So two copies cannot both cross the building, and the directing tablet has no room for one beside its feed.

## The design

1. **Each shard has two primary tablets,** the nearest pair at one entrance. One fetches the log and forwards it over their direct link, and the other confirms both copies in one message.
   A log crosses the building once instead of five times. A pair's radios carry it 1.5 times each, which limits a pair to about 55 entries a second.
2. **A window replaces the rate budgets.** A leader's status names its backlog, so no tablet polls an idle shard. Segments have up to 4 kB, and a request's id is its time, so late replies measure the round trip.
3. **The leader acknowledges unasked,** by reading its log up to the archived index. That replaced a table of 48 deltas. A query that cannot be acknowledged costs no round of confirmations.
4. **Colour waits for the archive.** While more than a segment has waited for 20 s, no tablet permits colour or accepts refinements.
5. **The other tablets copy from a tablet,** in spare air time.

## Measurements

`incident`'s first sortie for 420 s, seed 9701, simulated, one run each, all with clean audits. This seed was used for tuning, and no other was flown at full size. The rows also differ by other changes to the mesh and the scouts.
The share omits deltas of the last 60 s.

| Design | Acknowledged by 420 s | Geometry within 60 s | Median, p90, s | Tablet 0 usable, s | The others |
|---|---|---|---|---|---|
| Before | 2,875 of 26,620 | 2% | Never | 175 | Not by 420 |
| The far pair takes all but eight shards; window of 10 (58a6db02) | 15,853 of 18,336 | 73% | 36, 114 | 180 | Not by 420 |
| The same with a window of 6 | 9,822 of 17,626 | 37% | 113, never | 185 | Not by 420 |
| The same in the lowest class, window of 14 (`experiments/archive_in_lowest_class.patch`) | | 44% | 75, never | 195 | Not by 420 |
| **The nearest pair, window of 8** | 15,034 of 16,269 | 77% | 30, 79 | 195 | 390 to 420 |
| The same with [the queue's order](../bugs/archive-stalled-single-shards.md) and that of a scout's withheld deltas fixed | 14,607 of 16,020 | 77% | 30, 79 | 190 | 365 to 395 |

With `radio_time_s = 480`, the second row's design was usable at 195 s. Before, it had not been by 430 s. As the start of the whole `incident`, the second row's code was usable at 210 s, and the last row's at 220 s.

Partial runs to 140 s, with one pair for all shards:

| | Entries a second, 100 to 120 s | The map at 120 s, mean of the floors |
|---|---|---|
| Before | 0 | 39% |
| Window of 8, lowest class | 44 | 39% |
| Window of 8, the feed's share | 43 | 38% |
| Window of 16, the feed's share | 54, and 41 in the next 20 s | 35% |

On a tower of eight floors with 56 drones and five tablets, the lowest class gave 76% within 60 s by 220 s: after the permit, five feeds of colour took the one chain of relays. With the feed's share and rule 4, it was 97% by 300 s, and 93% of the whole sortie.
With the nearest pair, it was 89%.

**Wrong guesses.** I took the window for the limit at the peak, but a larger one only lengthened the queues. I kept the logs away from the feed's entrance, but then one pair's radios were the limit after the peak, at 55 entries a second against 85 with both pairs.

**Not built.** Views computed from the archive would save the feed, but the log is three times the size of the views, so the map would follow the slower stream. Streaming would save one short request for each segment of up to 18 frames.
Overhearing needs repair of single frames, since 30% are lost.

## Cost

- **The map is 5 to 20 s later** than before, on that seed. The whole `incident` has no such baseline, and `field` was not flown on that seed.
- **Colour and floor verification start later.** By the start of the copies between tablets, the first permit came at about 265 s instead of 190 s, and the scouts had submitted 3,057 deltas without geometry by 420 s, instead of 6,423.

## What stands in the way of 90%

From 100 to 160 s, the scouts submit 95 entries a second, and the archives take 56. The relays of the lower floors are then in use for 60 to 77% of the time, whatever the window and the class. About 40% of that is the links' overhead.
The backlog peaks at 3,700 entries at 140 s, and is gone at 260 s. So the target needs cheaper hops, or fewer bytes of feed and replication at the peak. With only one pair of tablets, that pair's radios are the limit too.
