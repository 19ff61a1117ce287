# `field` on 16 shared channels

## The problem

With a budget per radio, `field` (seed 300, real processes) was usable at 190 s, 24 s after the drones had seen
enough. On 16 shared channels the same seed had 1,783 acknowledged deltas at 140 s, against 7,050 at 120 s.
So exploration was not the limit. The replicas' counters at 140 s:

| Frames addressed to a replica | Count |
|---|---|
| Missed: it was sending, or on another channel | 351,000 |
| Received | 237,000 |
| Lost to `radio.loss` | 102,000 |
| Collided | 72,000 |

Collisions are the smaller part. A relay that visits a neighbour's channel is deaf on its own, its senders
retry, and their retries keep them from their own channels. Of the replicas' 41 MB, 27 MB were link overhead and
6.6 MB control, of which 4.7 MB were beacons, each sent on every channel. 5,100 links failed. The relays fly as a pack
for the first 30 to 160 s, so routes change constantly while the first writes arrive.

## What was tried

One simulated run each, on seed 300. The measure is the mean recall over the floors, in per cent. Differences of
one point are within noise; runs without a later figure were stopped.

| Change | 90 s | 110 s | 130 s |
|---|---|---|---|
| None | 3 | | |
| g: gossip every 6 s on relays and 8 s on scouts, not 2 and 4 | 4 | | |
| G: gossip every 15 s | 4 | | |
| w: scouts' timeouts from 8 s, not 2 | 3 | | |
| l: slower consensus timers, batches of 1.5 s | 3 | 8 | |
| f: three times the flush threshold | 3 | | |
| a: no appearance writes | 3 | | |
| t: links time out after 7 s, not 3 | 2 | | |
| s: 2.5 times the spacing of link retries | 4 | | |
| b: beacons every 4 s, not 2 | 3 | | |
| d: relays dwell longer on their own channel | 3 | 8 | |
| g, w | 5 | | |
| l, w, t, s | 4 | 11 | |
| g, l, w, a | 5 | 13 | |
| g, l, w, a, f | 4 | 14 | |
| All of those, rarer conflict queries (r), t, s, and d | 5 | 15 | 32 |
| G, l, w, a, f, r, t, s, b | 6 | 16 | 32 |
| The same, and members that are neighbours of their leader | 6 | 17 | 36 |
| The same on 8 channels | 4 | 12 | 25 |
| g, l, w, a, f, r, t, s on 4 channels | 1 | 5 | 9 |

Eight combinations on 16 channels ran on, all with g or G, l, w and a. They were usable at 225 to 250 s, in no
order that the other changes explain. Of three on 8 channels one was usable at 285 s, and the others not by 280 s.

Fewer channels, which need fewer beacons, were clearly worse. That was a wrong guess. Only gossip gained much by
itself: 908 acknowledged deltas at 90 s against 627.

## The choice

`MissionPlan.contention_factor` is the number of replicas per channel, from 1 to 3. It scales gossip, the flush
threshold, the scouts' timeouts and conflict queries. The link and consensus timers stay: they added about two
points, and they set how fast the swarm recovers from a fault.

No constant closes the gap. The next step is structural: schedule when a relay is on its own channel, so that a sender
need not guess, and land some relays early, so that shards do not follow a flying pack.

## Result

`field` was first seen usable with its defaults at the commit "Gossip, write and retry less often where many relays
share the channels" (11e4f13), which is the one to measure against.
Of ten new simulated seeds, six were usable at 220, 230, 250, 250, 265 and 280 s. Four were stopped at 250 to 310 s
before they were; on seed 510, floors 7 and 8 lagged at 85% while all others had 97%. The five finished runs had an
acknowledgement p99 of 145 to 177 s. That is worse than the combinations above, though on other seeds, so leaving
out l and a may have been wrong. They are the first thing to try.

On eight machines, an exploring mission of 48 drones with a budget per radio went through a power cut at 77 s, a
partition of one machine from 102 to 132 s, and the loss of another with its disks at 122 s. It was usable from 75 s
and its audit was clean. The independent check at first counted one copy for six deltas of the last 4 s: followers had
stored but not yet applied them. All 3,337 acknowledged deltas were in at least three logs. The run counts as invalid
for timing, since the lost replica's telemetry was never synced.

Compiling a first `field-demo` took 120 s of processor time, in 361 kernels of which none took over 2.3 s. Six forked
processes now fill the cache: a cold 30 s mission went from 144 to 82 s, one run each on a loaded host.
