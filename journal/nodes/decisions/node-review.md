# Review of the node code

`nodes/` was read for lost samples, views that never arrive and unbounded tables, and was flown far
from the packaged scenarios. Each bug below has a regression test in `tests/nodes/`. The tests step
the real simulator and drop or inject messages above the mesh, and assert outcomes and not timings,
so that the scheduling constants can change.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| The feed kept about 500 B of dictionary entries per tile. With 12,288 tiles on 3 replicas, two replicas were stopped at their memory limit (312 s and 339 s), and no write succeeded afterwards. | A mission | One 20 B array row per tile. The replicas then peaked at 1.27, 1.55 and 1.67 MB, with 6,365 tiles on the tablet. |
| One call measured the gain of every pending tile, which would block a replica for seconds after a tablet's wipe. | Reading | At most 64 tiles per shard and call. |
| A priority region of 4,096 tiles made a `Subscribe` of 20,303 B. The mesh raised at its 16,384 B limit, which stopped the tablet. | Reading | At most 1,000 priority tiles per shard; the others are fed normally. |
| A repeated `Subscribe` cleared the report of a rejected view but kept its batch's sequence number. The next ack claimed the view as stored, and the tile never arrived. | Reading | Rejected tiles travel with the sequence numbers. |
| For a second after a disk error, every tile reads as version 0. A batch that expired then left the pending set for good. | Reading | The subscription ends when its shard closes. |
| The drain could end between a late delta and its view, since the tablet's pending count is up to 10 s old. | Reading | A replica is not drained while its feed has pending tiles. |
| A scout checked its memory on sensor frames only. Coalescing a held backlog after the sensor had stopped used 51 kB of the 90 kB margin, which the mesh's queues and the bases also need. | `tracemalloc` test | It checks at every tick. |
| A full outbox held 91 kB more than was accounted for, and the feed 3 kB more. | `tracemalloc` test | 600 B of overhead per delta instead of 300, and 360 B per cached view instead of 300. |
| Write timeouts ignored the bit rate, so retries filled slow radios. | A mission | Below 50 kbit/s they grow with the frame time. |

The large mission is `pollard` in the simulator with 128 x 128 m floors, 100 drones, 3 replicas, a
range of 400 m, 3 m/s and a 32 x 24 sensor. Three radios cannot carry it: the worst floor ends at 35%.
Scheduling prices also changed between its two runs, so only the memory figures compare.

The timeout change by itself, on `demo` in the simulator, seed 2, with `drain_s = 400`:

| Bit rate | Usable before | Usable after | Air bytes before | Air bytes after |
|---|---|---|---|---|
| 20 kbit/s | 130 s | 100 s | 1.8 MB | 1.5 MB |
| 10 kbit/s | not by 580 s | 340 s | 2.6 MB | 1.9 MB |

No threshold other than 50 kbit/s was tried. 127-byte frames needed no change (usable at 70 s).

## Memory against `tracemalloc`

The accounted figures include 250,000 B of working memory. The limit is 2,097,152 B.

| Case | Accounted | Traced at the end | Traced peak |
|---|---|---|---|
| Scout holding 1.5 MB of deltas, with `send_redundant` | 2,006,733 | 1,656,613 | 1,822,596 |
| Scout holding a backlog of new surface only | 2,006,149 | 1,736,301 | 1,855,615 |
| Scout without a link for 350 s, shedding | 2,007,084 | 1,770,964 | 1,902,900 |
| Replica feeding a wiped tablet | 870,074 | 348,269 | 141,912 more in one poll |

`tracemalloc` does not see SQLite's heap, for which the replica accounts 112,640 B.
