# The tablet's intake, and radios worse than `field`'s

All figures are simulated, one run each. Intake varies by about 0.5 kB/s between runs.

## The problem

At 1,000 drones the tablet took 10 to 11.5 kB/s of views, of its radio's 19.9. On the bare mesh, 192 relays at their stations that offered
20 kB/s delivered 12.9. The tablet has two or three neighbours there, and each must receive and send every byte.

With headers and one acknowledgement per burst, a link's limit is 18.3 kB/s, so a relay forwards at most 9.1. We measured 5.8 at most: a
relay also waits for its turn. The tablet was idle for a quarter of the time. Then half of its neighbours were in another session, and the
others were backing off.

## The congestion signal

Each relay adds the age of its oldest `FEED` packet to the value of its next hop, and its beacons carry the sum: one byte per tablet, and
none while idle. It is about 2.5 s older with each hop. The feed's price uses it.

## Options

64 relays on four floors, which offer 24 kB/s:

| Change | Intake, kB/s | Hops |
|---|---|---|
| None | 13.2 | 3.7 to 3.9 |
| Sessions of 22 frames, not 10 | 14.0 | 3.9 |
| Of 30, with less listening | 13.7 | 5.0 |
| Less listening alone | 13.6 | 3.6 |
| Twice the backpressure quota, with sessions of 22 | 13.8 | 4.1 |
| Sessions of 22, less listening, no lateral hop | 13.3 | 4.1 |
| And load adds at most one hop to a link's cost | 14.6 | 3.5 |
| The final backoff of up to 16 frames | 13.1 | 3.6 |
| But 4 frames for a sender with a long backlog | 14.2 | 3.7 |

Routes lengthened because a blocked link cost 2.5 hops, and under overload all links are blocked in turn. But a limit everywhere left the
tablet's neighbours unevenly loaded: Jain's index among 48 sources fell from 0.93 to 0.51. So the limit is 0.75 hops, and 3 near the destination.

**One chain.** With the landing positions of three `field` runs, one vertical chain carried up to 58% of the feed and saturated, while the
tablet was 58% busy. At 21 kB/s offered, beside three messages a second between neighbours:

| Next hop by | Intake, kB/s | Delay p90, s | Hops |
|---|---|---|---|
| The local queue | 10.7, 12.0, 11.6 | 19, 16, 17 | 5.1 |
| **Also the neighbour's path delay** | 11.7, 13.1, 12.5 | 16, 7, 12 | 5.4 |
| A relay's load in its advertised cost | 11.7, 12.9, 12.2 | 12, 10, 11 | 5.9 |
| Both | 12.0, 12.9, 12.7 | 14, 7, 7 | 6.2 |

We took the path delay, which needs no new state and fewer hops.

## Result

192 relays on twelve floors, with no admission control but one waiting packet per source:

| Offered, kB/s | Intake | Delay p90, s | Hops |
|---|---|---|---|
| 10 | 9.1 | 2.1 | 5.4 |
| 15 | 13.6 | 7.6 | 6.1 |
| 56 | 13.9 | 31 | 7.6 |

The intake holds under overload, just under the target of 14. Routes still lengthen, and only the senders can bound the delay. A mission
gets less, since writes and reads use the same relays. A third relay within the tablet's range would gain more than any rule here.

**The cost.** With 48 saturating sources on 16 channels, the intake rose from about 13.6 kB/s to 13.8, 14.9 and 15.5 on three seeds. But Jain's
index fell from 0.96 to 0.73 to 0.80, and the p99 of control messages rose from 1.2 s to 1.3 to 2.9 s. For 50 hidden senders the index fell
from about 0.18 to 0.08.

Ending a session once the receiver's own priority frame has waited five frame times lowered that p99 in two of three runs (2.9 to 1.0 s, and 9.4 to 2.9 s
at a hotspot), and the intake in three of four, by up to 1 kB/s. That is too few runs to choose by, so it is not in the product.

## Worse radios

| Mission | 67a02ebc | With the changes of [air bytes](air-bytes.md) |
|---|---|---|
| 80 drones on 12 floors of 32 x 32 m, 50% loss | Not usable by 330 s; 58 MB | 225 s; 35 MB |
| The same on one channel | Not by 330 s | The top three floors were empty at 195 s, and we stopped it |
| `field` seed 3102, 50% loss | | Not by 310 s; 118 MB. Seven floors passed, and 44 of 48 shards could commit |
| `field` seed 3102, 116-byte frames | | Not by 250 s. Nine floors passed; at 180 s, four top shards had not started |

The later runs also have the shared passages and newer consensus, so they are no ablation.

**At 50% loss,** a tenth of `field`'s shards took over 158 s to start, and a lost leader cost 110 s in the median. The replay of an ordinary mission
at that loss delivers replication in 1 s, so we suspect that retries of the layers above congest the mesh. We did not trace it.

**Deafness counted as loss.** In the run with short frames, links to busy relays estimated their loss at 0.7 to 0.9, and relays dropped packets for
lack of a route. A busy peer misses attempts in runs, so costs jumped by up to three hops, and packets on long paths used up their detours. In
the replay at 50% loss, of the votes, probes and statuses, which travel farthest:

| Loss estimate | Lost | Detours |
|---|---|---|
| Gain 0.03, up to 3 hops | 8.5, 9.0, 9.4% | 690 to 980 |
| Up to 0.5 hops | 2.7, 1.3% | 430 to 610 |
| Gain 0.008 | 4.0, 4.0% | 310 to 530 |
| **Gain 0.008, up to 1.5 hops** | 0.9% | 310 |

At 30% loss it changed nothing but the detours, 470 to 330. The missions above were flown before this change.

**On one channel,** the top shards never elect: five of their eight first voters are at the entrance, and control packets expire in the
middle floors, where a relay senses a busy channel 60 to 75% of the time. In the replay with a quarter of `field`'s messages:

| Change | Views late or lost |
|---|---|
| None | 18% |
| **Long links cost more** (3 and 6 times) | 5.5%, 4.1% |
| A smaller largest window; a wider least one | 11%, with 16% more bytes; 10% |
| A probe before every frame | 27% |

With 35% of the messages, the [crowd's backoff](../bugs/seed-dependent-tests.md) raised that share from 12 to 36%, and priority for
the feed's frames brought it back to 11%. A cross-entropy search over 15 parameters, in 14 generations of 24 replays, lowered the median delay
score from 2.7 to 2.4, which is within the noise of one replay. We kept the parameters. One channel needs first elections that do not cross the building.

## Routing state

Per replica from 140 to 200 s, seed 3102 at a0b29f12, in kB:

| Table | `field` | `field-1000` |
|---|---|---|
| Neighbours | 5.9 | 8.4 |
| Routes | 9.3 | 16.2 |
| Reverse paths, scouts' gateways, stations | 9.7 | 16.5 |
| Relays' positions | 8.4 | 9.3 |
| Timestamps and announcements | 3.7 | 2.8 |
| All | 36.9 | 53.1 |

The ratio is 1.44, against a target of 1.3. Only the stations grow without a bound, by 12 bytes a replica. By reading, the route columns stay at their
peak count, and scouts' gateways never expire. Freeing both is untried.
