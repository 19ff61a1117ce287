# Quiet consensus: dormant shards, and timeouts that cause no elections

## The problem

`field` sent about 90 MB until it was usable. Overload fed itself: a late reply caused a probe, then an election, then
redirects and new configurations, all on the links that were already full. One traced mission (`field`, seed 1, floors 4
and 5 destroyed) sent 9,703 vote requests, 7,229 probes and 19,451 redirects.

## What changed

| Change | Why |
|---|---|
| A shard is dormant until its first leader lands or a scout asks | Every shard used to elect at the entrance, where all drones share one neighbourhood, and then move |
| Only landed replicas are recruited | A flying recruit was replaced again within seconds |
| A redirect can pause a scout, and the leader announces when it resumes | Scouts polled a leader that was holding writes |
| A scout's timeout keeps the leader; only a redirect changes it | Each timeout started a search through all members |
| Reply timeouts follow measured round trips | Fixed timeouts were below the round trip under load |
| A leader neither steps down nor seals for congestion | Both cost rounds among all voters |
| Elections, probes and scouts' searches back off with the time without a leader | See the counts above |
| A voter that still hears the leader refuses the pre-vote | One congested follower deposed a healthy leader |
| A replaced member is held down for 20 s | It was recruited again as the nearest replica |

These were measured together, while the radio and the scouts changed too, so no gain is known for each by itself.

## What failed

- Conservative round-trip samples made the timeouts too long to detect a real loss in time.
- A configuration was sent once. If that message was lost, a quiet shard stalled, so it is now sent again.
- An even count of voters can tie when a chain of relays is cut in the middle. A last voter that alone crowds two floors is now left out.
- Holding writes while the members share two floors is expensive under congestion, since the move takes about 25 s. With 60 drones on
  six floors, the recall at 170 s was 0.29 to 0.43 with the hold, and 0.55 to 0.65 without. It stays: without it a collapse loses acknowledged deltas.

## Where the first witnesses land

A shard's first quorum can be near its tiles, or outlast the pack that flies there, but not both: five of the eight
voters must be on one side. `field` at 230 s, one run each, the same code within a row:

| Seed | Witnesses near the entrance | Also without restarts of the first election | Witnesses near the shard |
|---|---|---|---|
| 1 | Recall 0.67, 3 shards stalled | | 0.63, 2 stalled |
| 701 | 0.48, 7 stalled | | 0.57, none stalled |
| 701, later code | 0.43, 11 stalled; 4 never elected | 0.45, 11 stalled; 2 never elected | |
| 703, later code | 0.36, 18 stalled; 7 never elected | 0.27, 20 stalled; 1 never elected | 0.58, 3 stalled; all elected |

Votes from ten floors away took longer than the election's timeout, and each restart discarded them. Waiting 45 s for them, and
deferring to a better member, elected more shards but mapped no more, so it was dropped. So was moving every remote leader at once.
Once scouts deferred their writes in transit, the hold for spread members no longer cost recall: 0.63 with it, 0.59 without (seed 1).

## What remains

A repair on saturated links copies about 300 bytes per second. After the crash of `field`'s busiest leader, its shards took no
writes for 55 to 85 s: 40 s for the third copy, and then the hold, since the two survivors were on adjacent floors.
