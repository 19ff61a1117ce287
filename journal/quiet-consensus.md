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
