# Write grants for hot tiles

## Problem

Fifty scouts that read a tile, fit and submit outrun any age limit. In the message-level test cluster
(50 writers on one tile for 240 s, 0.03 to 0.4 s per message, 15% duplicates, no bandwidth limit):

| `max_base_age` | Grants | End-to-end loss | Applied | Refused | Fewest per writer |
|---|---|---|---|---|---|
| 4 | no | 5% | 924 | 74.5% | 8 |
| 4 | yes | 5% | 408 | 0% | 3 |
| 4 | yes | 30% | 63 | 10.0% | 0 |
| 16 | no | 5% | 2,044 | 39.8% | 27 |
| 16 | yes | 5% | 958 | 0% | 9 |
| 16 | yes | 30% | 217 | 6.1% | 1 |

Grants do not raise throughput where the radio is free: they halve it, since the slowest holder holds
up the tile. They remove the wasted bases and fits. They also rely on the mesh's per-hop retries: with
30% of whole messages lost, holders outlast their grants and the 5% target is missed.

On the real mesh, with 30% frame loss and 15% duplication, 50 hotspot scouts on one landing and
`send_redundant` for 150 s, none of 6,961 deltas was refused at age 16 and none of 6,470 at age 4. The
longest wait was 28 s. A grant was held for 0.17 s at the median and 1.9 s at p99.

## Decisions

- **The reply is the grant** and carries the base, so a write is two round trips.
- **Every third grant goes to the longest waiter.** Adding age to the priority would need a rate in the
  priority's unit, which the scout chooses.
- **Grants expire after 10 s.** On `pollard` they are held for 0.3 s at the median, 6.3 s at p99 and
  9.8 s at p99.9, and 2% expire. I guessed that expired grants caused the long waits, but 5 s did not
  help (one run each: longest wait 49 s against 43 s, 784 expiries against 502).
- The longest waits, 40 to 130 s, are at the replicas by the entrance, whose tiles every scout crosses
  at launch, and along the stairwell. Their radios are saturated.

## Redundant writes yield

Priorities order only one leader's grants. A returning backlog mostly passes *through* the hot replicas,
where it competed with the writes that they granted. A leader now withholds redundant grants while more
than 30 ms of relayed writes are queued, and for 1.5 s afterwards, since each gap in that traffic released
all waiting grants. By itself this took a drain from 175 to 137 s ([dropouts](../../nodes/decisions/dropouts.md#what-did-not-help)).
A write is deferred for at most 20 s and a shard grants every 2 s, so that nothing starves and a
failover stays within 10 s.

## Shared bases

Every delta made a new version, so every grant cost a new view and its coding (0.5 million operations),
and every follower built that view again to merge. Redundant writers now share a base for up to 2 s and
two fifths of `max_base_age`. The hot radios rose from 77 to 79% to 79 to 83%. That share was not tuned
carefully: a quarter measured the same as two fifths, and three fifths gave 63 writes a second instead
of 58 in one run, but leaves less room for other writers.

## Appearance needs grants too

Appearance deltas first had no grants, not even for a rebase. When the sensors stopped, 17 scouts read
one tile together, five were applied, and the others were refused and repeated that together. During the
mission, one scout was refused 15 times on one tile. The table has the refused share in
`test_hot_tiles.py` with `max_base_age = 4` and `send_redundant`, whose limit is 2%.

| An appearance write requests a grant | The test's seed | Seed 7 |
|---|---|---|
| Never | 2.86% | 2.43% |
| For a rebase | 1.22% | 1.11% |
| For a rebase, which travels as backlog | 1.18% | 0.93% |
| **For a rebase and with `send_redundant`, as geometry does** | 0.32% | 0.13% |
| The same, and a rebase travels as backlog | 0.32% | 0.13% |

The risk is a grant whose delta waits for idle air time, since it can block its tile until it expires.
No grant expired in these runs, so the traffic class is unchanged.

## Bugs

- **Grants starved behind plain reads.** The leader granted only while under 2.5 kB of bases were
  queued, but reads without a grant filled that queue; one leader issued none for 28 s. It now counts
  only its own grants' replies, which have the higher priority.
- **A request was ignored for good** (search seed 291). A late copy of a refused delta closed the
  scout's next grant, whose reply had been lost, and the filter for late copies then dropped every
  repeat of the request. The filter now lasts 3 s.
- **Every leader was limited to 8 grants/s.** It issued no grant while 8 of its bases were queued in
  the mesh. But a base stays queued for about 1 s, until its link acknowledgement, even on a free
  radio. That kept `pollard-dropout` from draining. The cap, `_MAX_QUEUED_BASE_COUNT`, is now 64.

## The resulting rules

A **grant** reserves a write, so that competing writers do not make each other's bases stale.
A tile admits another writer only while the holder of its oldest grant could come last and still be
within `max_base_age`. A delta without a grant is accepted under the same condition. Two of three
grants go to the highest `write_priority`, and the third to the longest waiter. Grants live in the
leader's memory and are advisory: losing them can cause a refusal, never a wrong merge.

A write of only repeated evidence waits, for at most 20 s, while the leader has other nodes' writes to
relay, such as a returning backlog.
