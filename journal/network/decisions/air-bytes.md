# Where the air bytes go, and which of them a link can save

All figures are simulated, one run each unless stated. Two seeds of one replay differ by about 1% in bytes.

## The problem

`field` sent about 40 MB until it was usable, for 1.2 MB of geometry deltas. The target was 25 MB. The run's report called over half
of it "link", and nobody knew what that was.

We recorded every message of `field` seed 3101 at 67a02ebc, and replayed them on the bare mesh with the mission's flights, crashes and
shadowing. The replay sent 41.4 MB by 210 s, and the mission 42.2 MB by 215 s. A replay of the busiest 25 s takes 17 s on one core.
`benchmarks/air_replay.py` does the same. The figures here come from its prototype, which also sent reports to the replay's own gateways.

| MB by 210 s | Before | After | Roofline |
|---|---|---|---|
| Payload, once per hop (104,000 packet hops) | 10.8 | 10.5 | 10.8 |
| Preambles, headers, tags, hellos and confirmations, once | 3.9 | 3.7 | 3.3 |
| Retries | 13.0 | 11.1 | 6.0 |
| Link acknowledgements | 8.1 | 5.9 | 2.2 |
| Probes and queries | 2.7 | 2.4 | 0 |
| Beacons | 3.0 | 2.1 | 1.5 |
| All | **41.4** | **35.7** | **24** |
| Frames on the air | 853,000 | 689,000 | |
| Failed links | 2,436 | 1,797 | |

The roofline keeps those packets and routes, at 30% loss, with 32 bytes around each packet, one acknowledgement per frame that is never lost,
and receivers that always listen. Its beacons are a guess. The tag is 4 bytes: 0.5 MB before retries.

**So no link layer reaches 25 MB with these messages.** Appends and their replies are 34% of the hops, at 1.7 hops each; reads, conflict
queries and their replies 21%; positions 11%; views 8%. Half of all hops carry at most 41 bytes, and each costs about 170.

## Each change

On the busiest 25 s, which took 8.05 MB. Rows are cumulative.

| Change | MB | Remark |
|---|---|---|
| A sender that senses an answer but decodes none sends a query, not its burst. Acknowledgements of 4 bytes, one copy | 7.75 | Acknowledgements fell from 1.54 to 0.90, and probes rose from 0.57 to 0.81 |
| A session ends when its queries are unanswered. Periodic reports need no confirmation. Scouts share one channel | 7.42 | Relays' empty frames to scouts fell from 6,294 to 1,755 in the whole mission |
| Five listening channels, not seven; eleven for sessions | 7.19 | A beacon skips the tablet's channel unless the tablet is a neighbour |
| A first attempt of up to 0.7 frames needs no probe; wider backoff; longer sessions; a weak moving link costs 6 and not 3.5 | 6.96 | Alone: -0.08, -0.18, not measured, and -0.09. The last cut failed links by a third |
| Two copies of each acknowledgement | 7.08 | Kept: at 50% loss it cut delays by a fifth, and bytes by 2% |

**Short frames.** Every time of the medium access was a multiple of the frame time, but probes and acknowledgements do not shrink. With
116-byte frames, nearly every frame needed a probe, and sessions lasted half as long. The unit is now at least a 250-byte frame.

| Busiest 25 s | MB before | After | Views late or lost before | After |
|---|---|---|---|---|
| 250-byte frames | 8.05 | 7.07 | 0 | 0 |
| 116-byte frames (before the last two rows above) | 10.02 | 8.13 | 1.8% | 0 |
| 50% loss | 11.39 | 10.33 | 41% | 8 to 19% |

**Gossip and positions** share a packet only while gossip is the more frequent. With sweeps and their load, 4 of 15 gossip messages do.
Moving gossip by up to 3.3 s made all but each scout's first share one (b1b94ceb). We took it out again, since it changes every flight and its gain was
unmeasured. On that commit, `test_scout_at_a_mapped_entrance_is_not_verified_by_its_first_read` has a second scout that counts itself lost; that is not traced.

## What did not work

- **A carrier as the acknowledgement** would save most of the 5.9 MB. We did not build it: carrier sense is lossless only in the simulation,
  and an acknowledgement must be lost like any other frame. A carrier only chooses between a query and a retry.
- **Sending data after a probe's carrier,** without the query, gained 0.06 MB. Before we required silence in the turnaround, foreign
  carriers sent frames to an empty channel, and cost 1.1 MB.
- **Queries on one channel** gained 3% in the replay, but in a crowd of 300 scouts half as many frames again collided.
- **A probe after two failures** of a short frame: +2%. **No probe for a full frame:** +3%.
- **Four listening channels:** -3.5%, but scouts' requests took 0.43 s in place of 0.26.
- **Beacons every 3 s:** +2%, since stale routes are longer. **Costlier long links** on 16 channels: +6%.
- **No keep-alive when the gateway changes** saved nothing, and a scout's new gateway had not heard it.
- **A host backoff five times as long** for silent peers saved nothing. Frames to peers that had left are 1.3% of the bytes at the peak, without probes;
  we had guessed 10% from the count of failed attempts.

## What stands in the way

Retries are 0.78 of the first attempts, where loss forces 0.43. Short frames find a busy relay away about 40% of the time, and 7% of the
bytes in sessions collide with other sessions. Both shrink with fewer packets.

With the shared passages and the feed's price (a0b29f12), `field` seed 3102 was usable at 175 s after 38.7 MB. That includes the scouts'
new broadcasts on five channels. No mission isolates the changes above.
