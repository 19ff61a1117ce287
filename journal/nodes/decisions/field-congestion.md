# Why `field` congested on the transceiver: ghost routes and hidden senders

After the transceiver, no run of `field` was usable. At fa18a41, two seeds were not by 340 s, after
114 to 127 MB. 71a136c, whose radio needed no host interval, took 225 to 250 s and 90 MB.
All figures are simulated, one run each, on the tuning seeds 303 to 306, unless stated.

## First attempt: less traffic, and constants

- **Small writes.** Of 5,082 batches, 49% gained under 4 m², and together 1.6% of the area.
- **The feed took one chain of relays.** Routes minimized hops, so they used long links, and a frame takes 1.65
  attempts below 20 m but 3.4 at 35 m. In one run, 484 of 721 batches arrived. The worst link
  estimated its loss at 0.04 after 252 failed frames: `Link.handle_report` counts only deliveries. That is not repaired.
- **Shards span two floors,** although each floor has four stations. That costs about 15 more elections.
- **Distant first witnesses** delay the upper shards ([quiet consensus](../../replication/decisions/quiet-consensus.md)).
- **Deafness.** Relays missed 193,000 frames, against 59,000 collided and 128,000 lost.

With four times the bit rate, seed 304 was usable at 190 s, 7 s after it was explored.

Rows are cumulative, and their runs ended at 220 to 240 s. Most changes were not measured by themselves.

| Step | MB | Seed 303: worst floor's recall | Seed 304 |
|---|---|---|---|
| Witnesses near the shard; transit evidence waits for an idle channel (240 s) | 67 to 73 | 0.20 | 0.38 |
| No stall survey, fewer witness moves, later transit evidence, rarer beacons (240 s) | 65 to 68 | 0.42 | 0.61 |
| Shards by floor, larger least gains, appends every 2 s, backoff by load (220 s) | 47 | 0.18 | 0.53 |
| Short frames wait for more data from a load of 0.15, and timers stretch sooner | 41 | 0.41 | 0.58 |
| A link costs more if it is long or backlogged | 40 to 41 | 0.71 | Usable at 200 s, with 36 MB |
| Small views wait under load; a write delay of 5 s; the earlier beacons (225 s) | 42 | 0.77 | Usable at 200 s |
| A larger feed window with priority, and witnesses at the entrance again | 47 to 50 | 0.01 | Usable at 215 s |

Probing before every frame, a lower listening ratio, a write delay of 13 s and a longer linger showed no gain.

That left seed 303 at a recall of 0.44 at 240 s, and seed 304 usable at 230 s with 48 MB. The backlog's cost,
the slower stall survey and the rarer witness moves were dropped again later: the first made costs noisy.

## Routes to dead relays never ended

We logged every packet's hops, and every relay's costs. Half of the vote requests were dropped at the detour limit,
after up to 18 hops, and nearly all of those were for dead relays. Of 48 nodes, 1 had a route to a relay 36 s after its
death, and 33 had one 10 s later. Consensus takes a route as a sign of life, so dead voters stayed.

After 20 s without a route, a node accepted any offer, and after 40 s it took any other sequence number for a newer
one. One late offer so spread again, without end. An idle, static mesh does not show this, which is why no test did.
Now only an advance restores a route, and a withdrawal carries the newest number. The routes end after 30 to 40 s.
By itself that gained no time (seed 303: 0.02 on the worst floor at 220 s; seed 304: 0.88).

Ages in place of sequence numbers were rejected on paper: six bits cannot hold the age of a route of 20 hops.

## A relay's own channel was an ALOHA channel

The busiest relays took 50 attempts a second to receive 15 frames, with their radios 35 to 40% busy. Feed packets
waited 14 s for a link that carried 1.1 kB/s. That is the limit of ALOHA at 30% loss: most senders to a relay cannot
hear each other, and they wait on their own channels, so no answer of the relay silences them either.

A mission takes minutes, so we replayed the first hops of two missions' messages from 122 to 162 s on the bare mesh, with their
flights, deaths and shadowing. That takes 20 s. The first replay looked healthy, since the testbed ignored `shadowing_m`.
No constant helped: ten changes left the feed's mean delay at 4.1 to 5.2 s, and probing before every frame was the worst.

**Sessions** move the long frames to another channel, so a hidden sender's probe finds the relay away and destroys nothing.
Each row adds to the one above it, as the mean of four replays. A lost message counts as 15 s.

| Load | Change | Feed: mean delay, s | Feed lost, % | Between replicas, s | Air, MB |
|---|---|---|---|---|---|
| 1 | Before | 4.12 | 5.1 | 1.19 | 12.9 |
| 1 | Sessions on a random channel | 2.26 | 0.1 | 0.70 | 11.8 |
| 1 | 16 attempts, and no backoff by load | 1.90 | 0.1 | 0.66 | 12.0 |
| 1.5 | The same, without the backlog's cost | 7.65 | 32.5 | 1.97 | 19.2 |
| 1.5 | Nodes listen on 8 channels, and sessions use the others | 6.84 | 23.6 | 1.40 | 18.0 |
| 1.5 | The lower id chooses the session's channel | 6.15 | 20.8 | 1.36 | 17.9 |
| 1.5 | 7 channels, a listening ratio of 0.7, probes for shorter frames | 5.98 | 19.4 | 1.29 | 16.7 |
| 1.5 | One detour for a target whose sequence number has stopped | 4.40 | 8.2 | 1.20 | 15.7 |
| 1.5 | A listening ratio of 0.4, more credit, wider windows | 3.84 | 3.1 | 1.15 | 15.7 |

Listening on 3 or 4 channels saved beacons, but crowded the probes. Missions, at the acknowledgements' p99:

| Code | Seed 303 | Seed 304 |
|---|---|---|
| Before sessions | 0.02 at 220 s; 45 MB; 37 s | 0.88 at 220 s; 45 MB; 42 s |
| Row 3 | 0.55 at 220 s; 28 s | Usable at 205 s; 39 MB; 13 s |
| The last row | 0.68 at 220 s; 13 s | Usable at 210 s; 33 MB; 11 s |

## Distant relays that fly

The tablet's requests to an upper leader were lost for 45 s, while that leader's messages arrived in 2 s. Costs toward a
flying relay are old, so each hop is a detour. Share of such messages that the replay lost, one change at a time:

| None | 12 detours | Newer numbers preferred | The reverse path | Tables in every beacon |
|---|---|---|---|---|
| 2.4% | 1.5% | 0.8 to 1.1%, and 40 to 100% more failed links | 0.6%, and 0.6 MB more | 0.2%, and 0.4 MB more |

Tables are now more frequent while costs change (1.3%), since an idle mesh must stay quiet.

The rule of one detour first allowed 1 s a hop, and so dropped the tablet's subscriptions to upper shards: sequence
numbers reach distant nodes irregularly. It now grows with the squared cost, and the replay loses 0.5%.

## The upper shards decide the time

On tuning seeds, the lower nine floors pass 0.9 within about 15 s of `explored_s`. An upper shard's first leader lands
at 110 to 160 s. Its election among witnesses ten floors away takes 3 to 10 s, or up to 38 s if first voters have died.
Its first configuration takes 7 to 17 s, and the tablet's two round trips to subscribe 13 to 23 s. Seeds 303 and 305 lose four and
seven replicas, and are 15 to 30 s later than the others. Usable, in s, on seeds 303 to 306; ">" marks a run that was stopped:

| Variant | 303 | 304 | 305 | 306 | MB |
|---|---|---|---|---|---|
| Appends every 2 s under contention | 235 | 190 | 220 | 205 | 30 to 43 |
| **Every 1 s** | >210 | 220 | 215 | 210 | 34 to 37 |
| Every 0.4 s | 225 | 200 | >230 | 205 | 33 to 42 |
| Every 1 s, smaller gains and a shorter write delay | >235 | 205 | >210 | 200 | 34 to 46 |
| Every 1 s, and all elections at 25 to 54 s | 230 | 200 | 240 | >210 | 34 to 46 |
| Every 2 s, and elections 1.5 ranges before the station | >200 | 210 | >230 | 210 | 34 to 43 |
| Every 1 s, and elections 2.5 ranges before it | 210 | 200 | >200 | 195 | 32 to 38 |

One seed varies by 30 s between near-identical codes, so four seeds cannot rank these. We took 1 s for its median acknowledgement
of 1.9 s in place of 2.4, and kept shards silent in flight.

## One channel, and 50% loss

One channel delivers about 500 frames a second in all of `field`, and 60 to 90 in a small building. On `field`, it filled with
vote requests, of which 30% arrived, and with scouts' reads of leaderless shards and their redirects. No upper shard elected a leader.

| Change | `field`: deltas by 240 s | Random missions 705 and 717: usable, s | 701 and 710 |
|---|---|---|---|
| None | 940 | >285; 295 | Not by 420 s |
| Retries and queries stretch up to 12 times on a saturated channel; rarer keep-alives | About 1,500 | 230; 400 | The same |
| And the least gains count one channel as one radio; writes' timeouts stretch | | >220 (at 0.89); 145 | The same |
| Those gains without the stretch | | >265; 165 | The same |

A pause between a scout's batches gained nothing, and a stretch that starts at a lower load was worse. `field` stays far from
usable on one channel (0.23 on average at 300 s): its first elections need a design that crosses no ten floors.

At 50% loss the mesh has about 60% of its capacity, and the upper three floors were under 0.45 at 280 s. In the replay, none of seven
changes to attempts, acknowledgement copies and session lengths moved the feed's 22% of lost messages by more than 6 points.

## New seeds

Seeds 1201 to 1205 at 8455816, simulated, each with a clean audit. Usable, in s, and `explored_s` for `field`:

| Mission | 1201 | 1202 | 1203 | 1204 | 1205 |
|---|---|---|---|---|---|
| `field` | 195 (159) | 210 (183) | 215 (183) | 225 (178) | 200 (172) |
| `field` again at 9ed1321 | 195 (159) | 210 (183) | 235 (182) | 220 (179) | 205 (181) |
| With 127-byte frames | Not by 330 | 235 | 240 | 320 | Not by 330 |
| `pollard` | 160 | 165 | 160 | 160 | 155 |
| `pollard` on 16 channels | 175 | 190 | 190 | 215 | 185 |

Of `field`'s 37 MB on seed 1206, 20 MB were headers, acknowledgements, probes and beacons, 5.9 MB replication and 3.5 MB the feed.
So the target of 22 MB needs fewer frames, not smaller payloads. Seed 1201 of `pollard` shed 0.2 million samples; we did not find out why.

`field-1000` (seed 1201, at 068f390) was explored at 281 s, and at 480 s had recalls of 0.94, 0.95, 0.91, 0.81, 0.64, 0.40 and 0.32 on its
lower floors, and under 0.1 on the five others. It ran at 0.5 of real time with 10 workers. We did not trace it.
`pollard-dropout` (seed 1, at d6208e0, until 460 s) was valid with hot radios at 87%, and usable at 430 s.

With 127-byte frames, one upper shard of seed 1205 took no writes from 164 to 256 s. Its leader was not the nearest replica, so it had
not moved its witnesses from the entrance, and each of two elections took 22 to 32 s. Moving distant witnesses at once made that seed usable
at 225 s, but not two others by 230 and 245 s. That proves little, so it is not in the product.

## Why `field` is never detailed

Seed 1206 flew to 620 s. After the map was usable, the scouts flew on over other scouts' areas, and read every tile that they saw:
125,000 reads for 21,000 deltas, three quarters of them a scout's first of that tile. Bases took 33 of the 167 MB, and kept
the busiest relays 70% busy, so the idle class that carries plain colour nearly stopped: 1,345 such views in all. Scouts wrote only 660
appearance deltas. The likely reason, by reading, is that a full scout drops trained features before it drops cached views.
The first thing to try is not to read a tile whose coverage is complete, unless the scout has seen an opening in it.

## What did not work

- **A subscription that does not wait for the confirmed index.** Views left 1 to 2 s after the request arrived, but lost replies and
  crossed statuses caused repeated subscriptions, and one run showed no gain. The confirmation belongs in the subscription itself.
- **Fair sessions.** Fifty saturating senders get 14.7 kB/s in place of 11.5, but Jain's index falls from 0.35 to 0.26, and 58 links
  fail in 20 s, where none did. Sessions of four frames with reservations gave 0.82 and 7, but cost one link a fifth of its goodput.
  Four ways to shorten them only under contention did not trigger: one sender keeps the receiver, which then hears no other.
- **Smaller least gains** (8 to 25 m² a batch in place of 60) sent 3 to 5 MB more, and were usable no earlier on four seeds.
- **Rarer witness moves** changed nothing beyond the noise.

## The resulting rules of medium access

- Each node listens on one of the first seven channels, by its id. A sender backs off on its own
  channel, and goes to the receiver's only to send.
- Most senders to a relay cannot hear each other. So with several channels, only probes and short frames use
  the receiver's. Their acknowledgement starts a **session**, in which both move to one of the last nine channels.
- A sender declares its backlog, and the acknowledgement reserves its next turn. So busy senders are
  served in turn, even if they cannot hear each other.
- The backoff grows large only on a channel that is sensed to be busy, so loss alone does not slow it.
- A radio that others send to listens for a time in proportion to what it has sent.
