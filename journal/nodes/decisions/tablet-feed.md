# The tablet's feed

**Superseded** by [the pushed feed](pushed-feed.md).

## Push, not pull

A request from the tablet crosses up to seven hops before any view starts back, and the tablet cannot
know which tiles changed. So it subscribes once per shard, and the shard's nearest member pushes.
Subscriptions are soft state: the tablet lists what it holds, and any member can take over.

## Three versions

| Version | `pollard`, seed 1, simulated | What was wrong |
|---|---|---|
| One view per message, 16 in flight per shard, two priorities by gain | 1.71 MB by 160 s | 20 B of header on 36 B of data. Colour waited for 30 s without any gain, which noise kept postponing, so small buildings stayed grey |
| Batches of 400 B, 32 views in flight per shard | 1.33 MB by 150 s | Collapsed at 200 shards (below) |
| Batches acknowledged by number, one window shared by all shards, price by round trip | 1.17 MB by 150 s | |

These rows include the scouts' changes ([write schedule](write-schedule.md)) and a smaller codec.
Batching by itself took 1.49 MB to 1.33 MB and cost 0.5 s.

## The collapse at 200 shards

On `pollard-1000` the tablet held 59% of the surface at 400 s, with its radio at 92%. The windows
added up to 544 kB, or 30 s of that radio, which is the lifetime of a message. 11,930 messages expired
in relays after they had used air time on the way, and strict priorities let some shards send a tile
four times while half of all tiles had never arrived. A window per shard had looked like flow control,
but it has to be a share of one budget. With 2 s in flight over all shards, one priority for all
geometry and the choice of tile made at the source, the same scenario was usable at 295 s.

## Time against bytes

The price of a view trades the two. `pollard`, seed 1, simulator; "crossing" is the interpolated moment
at which the worst floor passes, against a flight bound of 143.4 s.

| Price, m²·s | Usable, s | Crossing, s | Into the tablet by then, MB | Surface delay p90, s |
|---|---|---|---|---|
| 3, and scouts at half their price | 150 | 147.8 | 1.33 | 12.2 |
| 6 | 150 | 148.0 | 1.21 | 12.1 |
| **12** | 150 | 148.6 | 1.17 | 13.2 |
| 12, no colour at all | 150 | 148.9 | 1.10 | 12.4 |
| 25 | 150 | 149.4 | 1.14 | 14.2 |
| 49 | 155 | 151.6 | 1.17 | 15.5 |
| 98 | 155 | 152.8 | 1.06 | 17.9 |
| 307, no colour at all | 160 | 158.0 | 0.75 | 25.6 |

The target was half the bytes of voxel streaming, about 0.55 MB, and no setting reaches it. One pass
of final views is 163 kB of data. With 14 B of header per view, 30% loss and frame overhead that is
0.33 MB on the air, before status reports, positions and link acknowledgements. So the target allows
about 1.3 views per tile. But a tile is seen over 20 to 60 s by several scouts, and each difference
pays again for the ragged outline of the seen part: all differences of a tile add up to 2.3 times its
final view. Sending each tile once means holding it until the sweep ends, which leaves rescuers with
an empty tablet for two minutes and delays the usable map, to save air time that nothing else needs.
Coarser distances saved 4% and cost 0.02 of F-score ([codecs](../../model/decisions/codecs.md)). Time was kept.

Not tried: dropping the two 4-byte digests from a view's header, worth about 0.1 MB. They are what
keeps a difference from being decoded against the wrong view after `tilemesh recover`.

## Colour

Letting colour flow during the sweep gave a PSNR of 23 dB at 165 s instead of 14 dB, for 0.2 to 0.4 MB
more by the time of usability and up to 1 s. Geometry goes first, so colour waits until geometry uses
under 3% of the radio: at once in a small building, and after the sweep in `pollard`.

## Prices scale with the site

Prices tuned on `pollard` made small buildings slower although their radios were idle: the collapsed
house went from 35 s to 45 s, and the fire station from 50 s to 70 s. Both prices now scale with the
tiles that share a radio, and inversely with the bit rate.

## Bugs

- **An acknowledgement from the tablet's previous boot** (fault search, seeds 83 and 248) was applied
  to the new subscription. The feed then sent differences from a view that the wiped tablet lacked,
  for ever. Acknowledgements now name their subscription, and the tablet answers a view that it cannot
  use with what it holds.
- **The last small change of a shard waited up to 800 s** for a batch to fill (seeds 4053, 4508 and
  4530). Due tiles now also travel with refinements.
