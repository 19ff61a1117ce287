# The return from a dropout

## Design

A scout without a gateway keeps coalescing samples per tile, so its natural backlog is a few hundred
kB. `backlog_bytes` forces the hard case: it fits a delta per tile and frame on its cached bases until
it holds 1.5 MB. On its return it merges them per tile, fits once more on the cached base, and offers
that delta by id. A stale base is refused from the offer alone, and the tile is read and fitted again.
Tiles with no cached base are read first, since a blank base makes views 50% larger
([merge rule](merge-rule.md)). The most new surface goes first, so the map is usable about 15 s after
the return, long before the backlog is empty.

All runs below are `pollard-dropout` as real processes on 8 cores, at speeds of 0.73 to 0.99, cut to
about 600 s. Every audit was clean. "Hot radios" is the mean use of the three replicas of the tile with
the most writers before the return, which must be 80% for the run to be valid.

## Reaching 1.5 MB

Backlogs first peaked at 1.26 to 1.30 MB. The memory of what is already mapped held 380 kB and was
never given up, so the scout coalesced instead. Under pressure it now forgets that first, down to the
24 tiles in view. All 40 backlogs then reach 1.54 MB or more, with a peak of 2.03 MB for the drone.

## Filling the radios: not achieved

The scenario assumes that `send_redundant` fills the hot replicas' radios. That was worked out for
deltas of 400 B. They are 45 to 70 B, and merging one costs 1.5 million operations on each replica,
during which the node sends nothing. The hot leader ran at 57% compute plus 62% radio with 12 deltas
a second. Its followers only receive those deltas, and one of them is out of the hot scouts' range.

| Attempt | Hot radios | Drain, s |
|---|---|---|
| `baseline` (seed 5) | 48% | 277 |
| New write schedule; repeated evidence after 5 s, one write at a time | 44%, 52% | 211, over 320 |
| After 1.5 s, three at a time; backlog window 4 | 36%, 42%, 47% | 169, 179, over 190 |
| 32 bases queued instead of 8; backlog window 10 | 45% | over 195 |
| The same, and waiting scouts read whole views from the followers | 60% | over 195 |
| One write at a time to a slow shard | 53% | over 195 |
| A radio of 125 kbit/s | 74% | over 195 |
| A radio of 100 kbit/s | 76% | over 195 |

The reads from followers existed only to make load. They filled one follower to 90%, could not reach
the other, doubled the acknowledgement tail, and were removed. Padding deltas or jamming the radios
would pass the rule without testing anything new. Counting only the busiest replica would loosen it.
So the packaged scenario reports itself as invalid, and says why.

## Draining in 180 s: not reliably

What is left after 60 s is no new surface. It is repeated evidence of the entrance and the stairwell,
about 90 tiles per scout that it had not sent by 100 s. All of it must go to, or through, the six
replicas around the hot landing, which together finish 20 to 25 writes a second while 42 hotspot
scouts keep writing. 40 x 90 writes at that rate are 150 to 180 s.

| Change, by itself (seed 3; backlog left at 595 s, of 62 MB) | Result |
|---|---|
| Reference: repeated evidence after 8 s | 60 kB |
| Whole views instead of differences from old ones, and 32 pending entries | 12 kB |
| Those, and only every sixth grant to the longest waiter | Empty at 594 s; the longest wait for a grant rose from 81 to 105 s |
| One write at a time to a slow shard | 776 kB |
| That, and backlog in the class of fresh deltas | 346 kB |

None moved the limit, and the tuning constants were left alone. The slow-shard rule stays although it
does not help here: it is aimed at a gateway collapse in the final flush of ordinary missions. The
backlog window went back to 4.

A wrong guess cost one round: the hot leader looked compute-bound, but it was at 44%. It granted
nothing while 8 bases were unacknowledged, and a link acknowledgement takes about a second on a busy
radio, so every leader was capped at 8 writes a second ([write grants](write-grants.md)).

With the final settings, seeds 101 to 105 drained in 223, 209, over 320, 213 and 195 s. On seed 101 a
backlog window of 10 gave 213 s. With the sensors stopped at the return it took 140 s, `backlog_recall`
was 0.9996, and the connected scouts' own final flush raised their p99 from 3 s to 18 s. At 80 kbit/s the
hot radios reached 75%.

What would help: one message for a scout's whole backlog in a shard, and merging that does not
re-encode a tile for every delta.
