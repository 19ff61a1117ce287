# When a scout writes

## The problem

The first policy wrote a tile 3 s after it stopped growing, or at an age of 15 s, and asked for a
grant with every base. With zlib payloads `pollard` was usable at 325 s against a flight bound of
145 s. The learned codec alone brought that to 155 s, and from then on messages cost more than
payloads. Counting messages by type over the first 180 s (zlib codec, simulator) showed where:

| Message | Count | Mean hops |
|---|---|---|
| Requests for a grant | 45,600 | 2.4 |
| "Queued" or unavailable | 22,610 | 2.5 |
| Redirects | 10,676 | 2.9 |
| Bases | 14,939 | 1.7 |
| Evidence-only probes | 5,237 | 2.1 |
| Deltas | 10,839 | 1.3 |

Four requests per delta. Nearly all of the excess came from 192 scouts that cross the same entrance
and stairwell, and ask its leaders about tiles that are already mapped, from several floors away.
The leader of the hot landing ran at 99% of its radio, and one writer waited 291 s for a grant.

Two guesses were wrong. An evidence-only probe was meant to be a cheap test for redundancy, but it
took 204 B against 203 B for a base, because the patch masks are most of a view. And grants were
meant to protect all writes, but without `send_redundant` a tile gets 5 deltas in a mission, so
they protected nothing and doubled the round trips.

## What replaced it

- **One rule instead of three timers.** Waiting costs new area times time; a write costs about eight
  messages. Write when the first has reached a price, as a receiver delays acknowledgements.
- **Price by round trip,** so that congested and distant shards get fewer, larger deltas.
- **A forecast per flight segment,** so that transit costs one read now and the rest later.
- **No grant** unless the write is a rebase or `send_redundant` is on.
- **One request at a time** to a shard that has not answered yet, which ended the redirect storms.

## Each change by itself

`pollard`, seed 1, simulator, first 165 s. "Crossing" interpolates between two 5 s samples the
moment at which the worst floor's recall passes its limit; the flight bound is 143.4 s. The
reference row has a price of 40 m²·s and no remainder rule; every other row changes one thing.

| Variant | Usable | Crossing | Air, MB | Deltas | Refused | Ack p99, s | Surface delay p90, s |
|---|---|---|---|---|---|---|---|
| `baseline` | 160 | 155.0 | 49.8 | 15,501 | 0 | 2.8 | 21.8 |
| Reference | 150 | 147.6 | 38.5 | 18,547 | 82 | 6.3 | 13.3 |
| Reference, seed 2 | 150 | 149.0 | 35.8 | 18,855 | 96 | 3.8 | 12.9 |
| Reference, seed 3 | 150 | 146.3 | 36.9 | 18,982 | 36 | 4.2 | 12.3 |
| No forecast | 150 | 147.6 | 45.7 | 20,416 | 153 | 12.3 | 15.8 |
| Fixed price | 150 | 148.2 | 41.7 | 18,139 | 106 | 9.5 | 15.5 |
| No piggybacking of nearly due tiles | 150 | 148.0 | 39.5 | 17,107 | 104 | 5.5 | 13.4 |
| Price 20 | 150 | 147.6 | 43.6 | 21,172 | 120 | 7.4 | 13.8 |
| Price 80 | 150 | 148.6 | 34.3 | 15,632 | 105 | 5.6 | 14.8 |
| Price 160 | 155 | 152.1 | 27.1 | 13,306 | 40 | 5.1 | 16.0 |
| A remainder under 1 m² waits | 150 | 147.7 | 38.7 | 17,416 | 40 | 4.3 | 12.4 |
| No read where the forecast says "new" | 150 | 147.4 | 39.1 | 20,746 | 404 | 11.7 | 14.6 |
| The same, with price 20 and an eager feed | 150 | 146.8 | 44.9 | 23,528 | 422 | 16.2 | 15.5 |
| `merge.base = "blank"` | 150 | 147.1 | 37.0 | 18,642 | 111 | 7.3 | 13.0 |
| `merge.rule = "mean"` | 150 | 147.6 | 38.5 | 18,547 | 82 | 6.3 | 13.3 |
| `replication.placement = "same_floor"` | 150 | 147.6 | 41.0 | 17,700 | 160 | 9.1 | 19.0 |

The first choice was price 60 with the remainder rule. It crossed at 149.9 s, too near a sample, so
the price is now 38 in `pollard` and scales with the site ([tablet feed](tablet-feed.md)). Half that
price buys 0.8 s for 15% more air. Writing without a read saves two messages per write and loses them again to
redundant deltas and refusals, so it was removed.

The gain has a cost. Without grants, the scouts that wait at the entrance when its replicas land all
write the same tiles at once, and the acknowledgement tail grew. It stays under the 10 s target.
