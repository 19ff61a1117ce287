# The return from a dropout

## Design

A scout without a gateway keeps coalescing samples per tile, so its natural backlog is a few hundred
kB. `backlog_bytes` forces the hard case: it fits a delta per tile and frame on its cached bases until
it holds 1.5 MB. On its return it merges them per tile, fits once more on the cached base, and offers
that delta by id. A stale base is refused from the offer alone, and the tile is read and fitted again.
Tiles with no cached base are read first, since a blank base makes views 50% larger
([merge rule](../../model/decisions/merge-rule.md)). The most new surface goes first, so the map is usable about 15 s after
the return, long before the backlog is empty.

Unless a section says otherwise, the runs below are `pollard-dropout` as real processes on 8 or 32 cores,
cut to about 600 s, one run each. "Hot radios" is the mean use of the three replicas of the tile with
the most writers before the return, which must be 80% for the run to be valid.

## Reaching 1.5 MB

Backlogs first peaked at 1.26 to 1.30 MB. The memory of what is already mapped held 380 kB and was
never given up, so the scout coalesced instead. Under pressure it now forgets that first, down to the
24 tiles in view. All 40 backlogs then reach 1.54 MB or more, with a peak of 2.03 MB for the drone.

## First attempts at filling the radios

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
I concluded that the rule was out of reach. That was wrong: the radios were idle because the replicas
were slow, which the [second attempt](#filling-the-radios-with-useful-work) fixed.

## First attempts at draining in 180 s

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
radio, so every leader was capped at 8 writes a second ([write grants](../../replication/decisions/write-grants.md)).

With those settings, seeds 101 to 105 drained in 223, 209, over 320, 213 and 195 s. On seed 101 a
backlog window of 10 gave 213 s. With the sensors stopped at the return it took 140 s, `backlog_recall`
was 0.9996, and the connected scouts' own final flush raised their p99 from 3 s to 18 s. At 80 kbit/s the
hot radios reached 75%.

## Filling the radios with useful work

A node starts no frame while it computes, so a replica's radio fills only if its work per delta is small
and overlaps its sending. No traffic was added for its own sake, and the rule is unchanged. Each row
builds on the one above. "Writes" are the deltas that the hot shards apply in a second.

| Change | Hot radios | Writes | Drain, s |
|---|---|---|---|
| Start | 51% | 18 | 213 |
| [Three leaders share the hotspot](../../replication/decisions/tile-ownership.md#hot-shards); [sparse tile records](../../replication/decisions/apply-cost.md) | 66% | 35 | |
| Skip flags and a sparse merge; redundant writes yield to relayed traffic | 77 to 79% | | 145 to 161 |
| [Shared bases](../../replication/decisions/write-grants.md#shared-bases) | 79 to 83% | | 155 |
| The merge's charge [restored](../../replication/decisions/apply-cost.md#audit-of-the-charges) by a review * | 78 to 79% | 48 to 52 | 163 |
| No redundant write by a scout that has a backlog * | 78 to 79% | | 140 |
| One apply per poll on a busy radio, not four; a redundant window of 4 and a hold of 1.5 s * | 81% | 57 | 138 |
| One shard per poll * | 82% | 57 | 126 |
| A grant or an apply per poll, not both * | 82% | 58 | 120 |
| Windows of 6 for backlog and redundant writes (seeds 12, 13) | 83%, 81% | 59, 60 | 105, 106 |
| Compute while a frame is on the air (seeds 13, 14, on a faster host) | 87%, 86% | 63, 62 | See [performance](../../measurement/decisions/release-figures.md#pollard-dropout) |

\* A short variant on seed 11: no crash, no held backlog, and a return at 190 s. Radio use is the mean of
the 40 s before the return. In the last two rows it is the mean of 220 to 400 s; the 10 s windows that
the rule uses vary around it by 1 to 2 points.

**The last step came from measuring the idle time.** With 46 drones and 34 of them on one landing, a hot
replica spent 16% of its time computing while its radio was free and a frame was ready. The cause was
its own timer: it asked for a poll at once whenever an entry was unapplied, so the driver polled before
it sent. A poll that a received frame causes finds the radio busy. Deferring the timer while frames are ready:

| Deferred by | Computing with a frame ready | Hot radios | Writes |
|---|---|---|---|
| 0 | 16% | 79.9% | 63 |
| 15 ms | 9% | 83.0% | 69 |
| **40 ms** | 6% | 83.7% | 68 |

That small mission takes under a minute. I should have built it before the 12-minute runs.

**A review found a bug in the backlog's precedence.** It had no time limit, so one unreachable shard stopped
a returned scout's redundant writes to all others: none in 130 s, against 101. It now ends after 180 s.

### What did not help

- **Larger redundant windows.** From 3 to 16, the radios stayed at 77 to 80%, so demand was not the limit.
  At 12 to 20, with the slower replicas, polls and retries collapsed the hot radios after the return: 4
  grants expired each second and the drain took over 220 s.
- **Polling a queued grant every 14 s, not 7 s:** drains of 150 to 172 s, against 167 s.
- **Exempting redundant writes to a neighbour from the slow-shard rule** gained at most one point of radio
  use, and was removed. With it and a window of 6, one run had not drained after 200 s.
- **Counting a leader's own queue as congestion.** Frames that are held for batching capped it at 62%.
  Counting the feed's relayed bytes, from 20 ms, gave 78% instead of 84%. Only relayed writes count now.
- **Load transfers among the three hot leaders** flapped, since all three are saturated.

An earlier short variant measured the drain with one mechanism removed at a time:

| Without | Drain, s |
|---|---|
| Nothing | 137 |
| Redundant writes that yield to relayed traffic | 175 |
| The fresh traffic class for every lane's deltas | 133 |
| A tie break among equal priorities | 132 |
| A per-shard backlog limit, and the feed's backoff for converged tiles | 135 |
| A rule against taking a busy neighbour for a failed one | 138 |

Without all of them together, the drain took over 160 s. Only the yielding showed a gain by itself. The
traffic class, the tie break, the backlog limit and the neighbour rule are not in the code. The feed's backoff
is: it compares a tile with under 1 m² of unsent gain only every 4 s, and its own gain was not measured.

## Does a floor get worse?

Precision drifts down all mission, since repeated evidence keeps adding a few noisy patches and nothing
removes one. In the whole mission of seed 106, the largest fall of any floor's score was 0.0004 in the 90 s
of the drain, and 0.0002 to 0.0004 in six other periods of 90 s; by 1,200 s it had added up to 0.0012. On
the two floors that the backlogs cover, recall rose from 0.64 and 0.66 to 1.00, precision rose by 0.0001,
and detail precision fell by 0.0004 and 0.0002.

## What is left

Seeds 101 to 105 and five arbitrary others all gave valid runs, with hot radios of 85 to 89% and drains of
83 to 101 s. Two tuning runs that shared an overloaded host with other missions took 136 s and over 140 s.

The tail of the drain is still repeated evidence of the entrance and the stairwell, at two round trips
per tile. One message for a scout's whole backlog in a shard was not tried.

With a 16 x 12 sensor and `send_redundant`, the final flush of `pollard` takes over 200 s. In one run, on an
overloaded host, it took 239 s, and for 150 s of that the swarm completed about 20 writes a second, with two replicas near the hot landing at 95% of their radios.

## The held backlog was removed

The design above told a scout when its outage would end, which no drone can know, and its 1.5 MB of
separate deltas were coalesced before anything was sent. A scout is now told nothing. Its buffer
counts as backlog after 20 s, and the report gives `backlog_sent_bytes`. The rule that held back
redundant writes behind a backlog served only `send_redundant`, and went too; `pollard-dropout` was
not measured again. Out of range, a scout keeps 60 kB free, so that the links and writes of a return
with full memory shed no samples.

The worst case is now a radio benchmark, `benchmarks/backlog_drain.py`: ten load generators return
to `pollard` after 300 s, each with 1.5 MB of coded deltas. One simulated run, seed 1, with the
sensors reduced to 32 x 24 at 1 Hz to save host time:

| Measure | Result | Target |
|---|---|---|
| Outcomes | One for each of 212,267 deltas: `stale_base`, on bases at least 92 versions old | One each |
| Drain | 112 to 222 s, median 134 s | |
| One radio's 73 s for the payloads, over the slowest drain; the median drain | **33%**; 55% | 60% |
| Connected scouts' p99, before and during | 1.35 s, 2.85 s: **2.1 times** | 2 times |
| The same for writers of the loaded tiles | 0.80 s, 2.57 s | |

Both speed targets are missed. The 73 s count no header, acknowledgement or relay. The generators'
fixed window of 6 kB trades one target for the other. With 24 drones and five clients of 400 kB:

| Window, kB | Share of the limit | Scouts' p99 during the drain, s (1.56 before) |
|---|---|---|
| 2.5 | 47% | 1.88 |
| 6 | 60% | 2.92 |
| 15 | 57% | 4.41 |

A window that follows the round trip was not tried.

## Full radios on the self-organizing mesh

With shards by floor, the hot landing's tiles belong to three shards. On seed 1 at 19da06c, flown to 315 s, their members
used 86%, 85% and 62% of their radios. But the tile with the most writers was none of theirs: it lay at the entrance.
The cause was in the scouts, not in the transceiver. The busiest leader's radio was full throughout.

- **Small gains waited longer than none.** Noise gives a hot tile a little novelty, which made it fresh evidence. That
  waits up to 240 s for other scouts, and the tile's redundant samples waited with it. Transit evidence was sent
  from 250 s on. With `send_redundant` no wait saves a write, so both are now redundant writes.
- **One busy leader held a scout's whole window** of six redundant writes. Each neighbouring leader now has its own.
- **Redundant evidence waits 2 s, not 5 s.** That also raises the load on the other floors: the swarm writes 420 deltas a
  second in place of 250.

A reduced mission has 4 floors, 16 replicas, 4 sweeping and 42 hotspot scouts. One run each, at about 105 to 125 s:

| Change | Writes a second | The three hot leaders' radios, % |
|---|---|---|
| None | 43 | 99, 59, 36 |
| A window per shard, and 2 s | 40 | 99, 57, 36 |
| Small gains as redundant writes | 48 | 98, 59, 55 |
| Both | 70 | 99, 96, 57 |

`tilemesh simulate pollard-dropout --set duration_s=520 --set drain_s=0`, one run on seed 1, which was also the tuning seed:

| Measure | Result | Target |
|---|---|---|
| Hot radios; oldest refused base | 89%; 1,615 versions | 80%; 24 |
| Usable at | **440 s** | 430 s |
| Drain | **None of 40 scouts in 120 s**; 5.2 of 20 MB were left after 110 s | 90 s |
| `backlog_recall`; `final_recall` | 0.996; 1.000 | 0.95; 0.97 |

**The run's validity depends on which tile is the hottest.** Five tiles had 36 writers each, and the lowest index counts.
The members of the other two shards used 94% and 74%. The last has a member on floor 8, whose scouts are out of range, so
another seed may be invalid. Followers that send the bases would move load to that member; this was not tried.
The drain was not measured without these changes.

## Redundant writes yield to any backlog

Only a scout with a backlog deferred its own redundant writes, while 150 others kept the radios full. Now its position report has a flag, the tablet announces that to all, and each scout then
pauses its redundant writes for six times as long as they took. Plain colour waits too. A fixed pause of 15 or 60 s failed the test that a scout resumes within 10 s on an idle mesh.

`pollard-dropout`, simulated to 505 s, one run on seed 3101. The earlier figures are of older code and other seeds.

| After the return, s | 0 | 20 to 30 | 50 to 60 | 80 to 90 | 100 to 105 |
|---|---|---|---|---|---|
| Backlogs, MB | 21.5 | 10.1 | 3.6 | 1.5 | 0.8 |
| Earlier | 20 to 22 | | 7.3 | | 5.2 |
| Scouts that still have one | 40 | 40 | 38 | 30 | 22 |

**The 90 s are still missed.** The rest halves every 20 s; which tiles it holds is not traced. The run timed out while it was scored, so it has no `backlog_recall` and no audit.
