# What the scouts and the feed no longer send

All figures are simulated, one run per seed. "The small tower" is `field` with 32 m floors and 60
drones, which simulates in a third of the time. Consensus and exploration changed while these were
measured, so only figures within one row compare.

## The problem

Packets, not payloads, fill the shared channel. A log of every read in the small tower (160 s, 768
tiles) had 7,924 reads for 4,014 deltas:

| Reads | Share of the reads | Share of the area that was written |
|---|---|---|
| Of tiles with at least 375 of 384 cells known | 34% | 2.8% |
| Of tiles with at least 350 known | 45% | 7.4% |

Evidence from transit made 44% of the written area, although the scouts of those floors would have
mapped it too, over fewer hops. The tablet polled every shard, and the feed waited for an
acknowledgement before it sent a tile again.

## Changes

| Change | Mission | Before | After |
|---|---|---|---|
| A fixed delay per site, stretched for small gains and distant shards; no writes toward replicas in flight; leaders push their status | `field-demo`, seeds 701 and 702 | Usable at 65 and 75 s, 2.8 and 3.4 MB | 60 and 50 s, 2.5 and 2.3 MB |
| | `pollard` | 155 s, 43.2 MB; acknowledgement p99 24.5 s | 155 s, 35.9 MB; 15.6 s |
| Transit evidence waits until its floor's scouts have had their turn | The small tower | 11,500 reads by 180 s | 5,300 |
| | `field` | 25,800 reads by 140 s | 5,700 to 7,900 |
| Two bits of coverage per tile travel with the bases, and discount the gain of tiles that others have mapped | `field`, seeds 701 and 702 | 5,994 and 8,735 reads by 140 s | 5,746 and 7,883 |
| Views are differences from the last one sent, with 4 s in flight and fewer acknowledgements | `pollard` | Acknowledged to tablet: p90 10.4 s | 7.5 s |

The forecast's shares (1, 0.5, 0.15 and 0.04 of a buffer's novelty, by coverage level) were chosen
from that log: a read of a complete tile gained about 0.5 m².

With all of them, the small tower was usable at 270 and 275 s with 23 MB, about 35 s after it was
explored. One run of a later commit was not usable at 300 s.

## Not built, or not kept

- **Discarding transit evidence.** Only seven of twelve floors were mapped at 220 s. Some floors are
  seen mostly in transit.
- **A delay of 12 s instead of 8 s.** The small tower was usable at 245 and 265 s with 17.5 MB, but
  `field` gained nothing, and every surface reaches the tablet later.

## Wrong guesses

- **The schedule alone made the large sites worse.** Passing scouts wrote to shards that had just
  landed and had no leader yet, and their retries filled the relays.
- **A subscription needs a timeout even though the tablet no longer renews it.** Without one, the
  leaders of a mission whose tablet was destroyed never drained. The fault search found that.
