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
