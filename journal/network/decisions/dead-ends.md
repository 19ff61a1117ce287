# Detours out of dead ends

All figures are of `field`, simulated, one run each. The earlier code is f9bb86ab.

## The problem

Seed 3305 was explored at 146 s, but usable only at 210 s. Floors 8 to 11 lagged by 55 to 73 s, and five of their shards took 34 to 78 s from waking to their first commit.
A first commit needs [witnesses on the lowest floors](../../replication/decisions/first-voters.md). One of these shards had all three members alive, and a leader at once.

I logged every routing decision of the run. That leader's appends went down one corner of the building to a relay on floor 8, which had no link to a lower floor. Others ended at a relay on floor 9.
Each waited there for 3 s and was dropped, and so was every retry, since forwarding by position repeats its choice. The requested routes took about 20 s to arrive, and one had not after 60 s.
Meanwhile the leader stepped down for lack of a quorum, and its elections met the same dead ends.

A relay has about seven neighbours, so shadowing and one destroyed replica suffice for such a local minimum. A dead end is no rare consequence of a collapse, as the design had assumed.

## Decision

A relay without a nearer neighbour adds itself to the packet's detours, and forwards it to the least distant neighbour, even back upstream. That is a depth-first search of at most six dead ends, with no state on the relays.

- **Not within 0.9 ranges of the destination.** A dead end there mostly means a dead relay. Over half of all drops were for those, and a search would only add hops.
- **A route is requested only when the search fails, and its offers then come first.** Otherwise every packet would search a long dead end again, and exclude the relays on the only way out.
- Swarms of at most 32 replicas use no positions, and are unaffected.

## Options

A replay sends seed 3305's messages from 100 to 150 s on the bare mesh, in about 30 s of CPU time. Its senders do not react to delay. "Far" is a message between live replicas across four floors or more,
and "lost" includes those over 12 s late. Cells with several values are of several replay seeds.

| On that mission's mesh | MB | Far: p90, s | Far lost, % | Feed lost, % |
|---|---|---|---|---|
| Before | 16.3, 16.3 | lost | 18.0, 16.6 | 3.8, 3.9 |
| Detours only where the packet would be dropped | 16.4 | 7.3 | 2.1 | 6.2 |
| Always before offers and reverse paths, beyond 1.5 ranges | 16.1 | 5.9 | 0.3 | 3.6 |
| The same beyond 0.9 ranges | 16.6 | 5.4 | 0.4 | 8.7 |
| And offers only within 1 range, not 1.5 | 16.5 | 6.8 | 1.0 | 5.9 |
| **Before offers unless a route was requested** | 16.4, 16.0, 16.2 | 7.0, 6.3, 8.1 | 2.5, 0.6, 4.2 | 9.1, 13.7, 12.7 |
| That, and a long reverse path counts only after a request | 16.5, 16.5, 17.0 | 6.6, 5.8, 9.8 | 1.5, 1.4, 6.1 | 7.7, 5.6, 11.1 |
| That, and it never counts | 16.3, 16.3, 16.3 | 8.4, 6.3, 9.0 | 2.8, 0.1, 5.2 | 6.7, 12.6, 13.0 |
| Before offers also after a request | 16.4, 16.2, 16.8 | 7.8, 5.8, 8.8 | 1.4, 1.1, 3.8 | 6.5, 11.9, 5.9 |

The variants differ by about as much as their seeds, so I took the one that keeps the requested routes working. **The feed loses more on this mesh.** Its middle relays are 70 to 80% busy, and probably now carry the packets that were dropped above them.

With seven other seeds of the shadowing, far losses were 7.5, 3.2, 1.7, 0.1, 0.1, 0.1 and 0% before, and at most 0.1% after. The bytes rose by 0 to 5.5%, and by 1.9% in the mean. The feed lost 1.1% before and 1.0% after.

## Missions

A cell is usable and explored in s, and the longest start of a shard that ended after 135 s. All audits were clean.

| Seed | Before | With detours | Mean lag of a floor, s | MB until usable |
|---|---|---|---|---|
| 3305, the traced one | 210; 146; 78 | 180; 147; 32 | 37.5 to 29.6 | 42.1 to 32.5 |
| 3304 | 175; 142; at most 10 | 175; 141; 12 | 25.0 to 26.2 | 32.5 to 33.3 |
| 3307 | 175; 148; 8 | 170; 147; none | 22.9 to 22.3 | 30.3 to 27.0 |
| 3302 | 185; 157 | 185; 152; 22 | 25.6 after | 31.0 after |
| 3201, not tuned on | 185; 162; 12 | 185; 161; at most 9 | 26.5 to 24.3 | 34.3 to 33.3 |
| 3205, likewise | 190; 165; 10 | 190; 163; 8 | 24.0 to 25.1 | 34.0 to 32.9 |
| 3207, likewise | 185; 164; 16 | 185; 158; 10 | 22.8 to 23.5 | 33.7 to 32.9 |
| 3209, likewise | 195; 159; 38 | 205; 169; 18 | 27.8 to 30.4 | 33.2 to 36.8 |

**The four other seeds show no gain in time, lag or bytes.** Their shards start sooner, but three of them had no long start to lose. On seed 3209, the flight took 10 s longer and the lag stayed at 36 s; I did not trace that.
So this removes one cause of slow runs, and does not move the median.

## Hard radios

| `field`, seed 3401, at ad4c1e55 | Target, s | Result |
|---|---|---|
| 116-byte frames | 250 | Usable at 180 s, explored at 140 s; 36 MB until then; acknowledgement p99 33 s |
| 50% loss | 280 | **Not usable by 310 s,** explored at 138 s. The top floor's recall was 93%, and the others' 98 to 99%; 109 MB; p99 148 s; no shard stalled at the end |
| All nodes on floors 4 and 5 destroyed at 110 s, no operator | 420 | **Not usable by 320 s,** when the run ended. Floors 5 to 11 had 67 down to 7%, and ten shards were stalled; 76 MB |

All three audits were clean, with no acknowledged delta lost. Neither miss is traced. The collapse was not flown without the detours; on earlier code, seed 3203 had four stalled shards.

| `field` at 50% loss | Without the detours | With them |
|---|---|---|
| Seed 3401, otherwise the same code | 295 s; 102 MB by 310 s; p99 97 s; one shard stalled | Not by 310 s; 109 MB; p99 148 s |
| Seed 3202 | 225 s; p99 51 s, on earlier code | 235 s; p99 101 s |

So seed 3401 misses the target either way. **Both seeds are slower with the detours,** by less than a seed's usual spread, and the replays also showed a cost on an overloaded mesh. They were kept, since they end outages of a minute at the default loss.
Detours that stop under congestion are untried.

## What is left

- A packet that follows old offers or a reverse path can still wander for 20 hops. Returning to positions once it is two ranges away gave no clear gain: 0 and 1.5% lost, against 0.1 and 0%.
- No relay remembers a dead end, so every packet visits it again.
- Over 500 packets in 50 s were for dead relays, and each was forwarded until it was dropped.
