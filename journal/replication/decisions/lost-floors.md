# Two lost floors: refill the stations, add voters, and stop asking the dead

All figures are simulated, one run each. The mission is `python -m benchmarks.limit_missions lost-floors`: `field` with all drones on floors 4 and 5 destroyed at 110 s, beside its usual faults.
"The tower" is `benchmarks/alternatives/field-tower.toml` with those floors destroyed at 95 s. The earlier code is b1228634.

## Where the time went

Seed 9707 on the earlier code was not usable by 480 s, when the floors above the gap had 19 to 48% of their surface on the tablet, and 17 shards were stalled.

| Time, s | What happened | Air, kB/s | Of that, feed | Detours a second |
|---|---|---|---|---|
| 90 to 108 | The usual peak begins | 223 | 15 | 16 |
| 110 to 165 | Nothing crosses the gap. 33 of the 45 started shards cannot commit at 125 s. The relays at its edges are 70 to 90% busy with packets for the dead and the cut off | 312 (from 125 s) | 5 | 388 |
| 165 to 200 | Searches for contact end in one chain of two scouts. The tablet queries 30 silent shards | 275 | 6 | 330 |
| 200 to 370 | The chain carries about 1 kB/s of feed. 18 shards cannot commit at the end, and their elections, queries and clients never stop | 390 | 5 to 23 | 160 to 210 |

**The roofline.** Scouts reach an emptied floor about 20 s after the collapse, and a shard's repair takes three rounds, or 15 s. The two floors must be mapped again, which takes their scouts as long as any floor,
about 60 s once most have arrived from above. With the usual 25 s to the tablet, that is about 230 s.

## Causes and changes

| Cause | Change | Its own gain |
|---|---|---|
| A search ends at the first link, across two slabs, and that one link carries half of the building | A scout on a floor without replicas takes the nearest planned station, if it hears a cut-off relay or a scout that relays | `field` 6402: all eight stations are taken 40 s after the collapse; 9707 had one chain after 70 s. Tower, seed 2: the shards beside the gap commit after 48 to 57 s, and had not after 105 s |
| A collapse takes three of eight voters, so one more loss is final. So is a restart beside that | Ten voters, where no two adjacent floors then hold over three | See the next section |
| Witnesses that die with a member wait for their own, longer timeouts | One late voter has all others asked. From two on, late witnesses are replaced at once | From the loss of a member and two witnesses to their removal, on the test cluster with round trips of 1.5 s: 18.6 s in the mean of six seeds before, and 10.9 s after. No gain if only witnesses die |
| Each shard repeats its requests to each dead voter, and each packet searches six dead ends | One request per replica in 2 s while it is down, and in 15 s without a route | Half of the requests of one shard. About 25 s after the tower's collapse, the relays of the two floors above it are 27 to 39% busy, against 32 to 57%. **`field` shows little gain:** its stale routes last until the bridge exists |
| The tablet asks a dozen replicas about each silent shard every 8 s, and each answer holds a configuration | One shard a second, and only replicas with a route | By calculation, a quarter of the queries for 30 shards |
| Low witnesses start the shards of a pack that is only cut off. Such a shard moved only after 30 entries per range, which no scout brought | A landed leader that gains two floors moves at once | Tower, seed 2: three such shards were back 20 to 50 s after the bridge. Before, one was still on floor 0 when the trace ended, about 50 s after it |

The third and fourth apply only to swarms of over ten replicas. With five, the third dropped late witnesses without a replacement, and `RevivalSearch(7)` then stalled behind two old disks.

None of these touches a rule of [the consensus](../../../docs/replication.md#the-protocol). A request that is not sent equals one that is lost. The proofs hold for any set of voters, and for any
choice of when to replace one or to hand over, since each is an ordinary change of the configuration.

## How many voters

A Monte Carlo model, `experiments/voter_counts.py`, places the voters of 48 shards much as the placer does. Besides the two floors, each replica dies with `field`'s rate during a window of 40 or 80 s, and one restarts. A cell is the share of 1,500 missions in which
some shard has no quorum.

| Voters | Most on two adjacent floors | Floors needed | 40 s | 80 s |
|---|---|---|---|---|
| 8, before | 3 | 5 | 42% | 63% |
| 9 | 3 | 6 | 23% | 41% |
| **10** | **3** | **7** | **9%** | **27%** |
| 12 | 3 | 8 | 1% | 8% |
| 9 | 2 | 9 | 1% | 5% |

I flew nine first, since their quorum is still five. On seed 6402, six shards then had four dead voters and the restarted one, which may have an old disk, and stalled. Ten survive that.
One voter per floor would leave the shards of a cut-off group of five floors a bare quorum, and make every round cross four floors. Twelve would add half to every election.
Shards start with eight as before, since every first start looks like a restart, and the first witnesses are already far.

**More voters would gain little.** In the same model, 32 to 43% of the missions lose the last member of a shard: eight shards have two members on the lost floors, and the third must neither die nor restart before its repair.
Members two floors apart would end that, but every append would then take two hops. So the operator remains necessary on about half of the seeds. `--operator` flies the benchmark with one.

### What ten voters cost

A configuration goes to every voter over several hops, and costs about 10 kB of air. My first version let the two extra witnesses move to any nearer replica, and added them one at a time.
These are `field`'s building and 48 replicas with six scouts and no faults, until 140 s (seed 5):

| Variant | Configurations | Replication, kB | Link overhead of the replicas, kB | Shards with ten voters at 144 s |
|---|---|---|---|---|
| Eight voters | 111 | 1,160 | 4,974 | |
| Ten, moved freely | 196 | 2,020 | 5,654 | All |
| **Ten, changed only with other voters, or to complete the count** | 125 | 1,405 | 5,099 | All |

That is about 0.4 MB of the 30 MB that `field` sends.

### Not built

- **The tablet as a tie-breaker.** It lies outside every collapse, but must be named with its incarnation in each shard, across the building, and again after each restart.
- **The members as tie-breakers.** Half of the voters with two members would be a majority. A restart would then count as a loss in half of the cases that survive it today.
- **A recovery without the operator.** Nothing tells a destroyed majority from one that is cut off; see [first-voters.md](first-voters.md#both-cannot-be-had).

## Results

With nine voters, without the limit of 2 s, and with an operator:

| Mission | Before | After |
|---|---|---|
| `field`, seed 6402 | Not usable by 600 s at f9bb86ab | Usable at 265 s, after six recoveries. The scouts had seen enough at 184 s. Clean audit |
| Tower, seed 2 | Not usable by 350 s: one shard had no quorum | Usable at 285 s, without a recovery. Floor 10 stood just below its limit from 230 s. Clean audit |

On a50c348e, which has ten freely moved voters, the limit on detours for relays that a search has failed to reach, and other changes. Both audits were clean:

| Seed | Explored, s | Shards committing: half, 90%, last | Usable, s | The operator's recoveries | MB until usable |
|---|---|---|---|---|---|
| 6402 | 181 | 90, 174, 194 | 245 | None | 56 |
| 9707, in which 17 of 48 replicas died on the earlier code | 175 | | 350 | Twelve, of eleven shards, from 211 to 271 s | 93 |

Both seeds were used to find the causes. On 28e43b7d, the new seed 7311 was usable at 315 s after one recovery, but [lost 38 acknowledged deltas](../bugs/replica-on-a-sagging-slab-named-the-wrong-floor.md). The changes were not flown one by one at full size.

**Searches, on new seeds.** These passed: 120 of the consensus search with 12 to 20 replicas on twelve floors (now `TowerSearch`), 160 of its usual mixes, 60 of the recovery search, six of `--tall` and twelve of `--compound`.
Of twelve with `--field`, seed 57508 fails. A collapse takes all three members of a shard whose acknowledgements had relied on the tablet's archive. Its deltas are restored from there after the recovery.
The tablet is wiped later, so no disk has the first epoch's log, and the independent checker cannot verify that epoch's versions. The audit reports no loss. The checker was left as it is.

## Tests

`tests/replication/raft/test_collapse.py`, `tests/exploration/test_vacant_stations.py` and `tests/nodes/recovery/test_stall_queries.py`.
