# An independent check of the promises

## Problem

The audit imports the model and the log reader, and was written with the implementation in view. A
wrong assumption that both share would pass. The checker in `testbed/independent/` was written from the
docs and from run directories alone. It has 32 checks, and 48 planted record defects show that each
can fail. The missions in `tests/missions/` came later and do use the simulator's internals.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Two copies at the acknowledgement | Counting copies at the end: catch-up hides a late second copy | Also subtract the replicas that were down from submission to acknowledgement. The test schedule takes three of four replicas down for that purpose |
| A single final copy | Excusing it whenever the run lost a disk | Only a disk lost after the submission excuses it |
| Start of an outage | The fault's time: an idle shard then looks unavailable | The fault's time if a write request was pending, otherwise the first request. Acknowledgements still in flight from the dead leader do not end it |
| Starvation | The wait for one grant: a waiting scout coalesces and writes other tiles | 60 s without any acknowledgement while on the landing, fixed before the first run. The wait for one grant is reported below |

**Wrong guess:** that 15% frame duplication tests the duplicate check. With 50 scouts on a small
building, replicas received 7,382 and 8,617 duplicate frames and **no** duplicate delta, because each
hop drops them. `pollard` had 61 and 67 in about 40,000 deltas. The mission now also sends 15% of the
deltas twice, end to end, and fails if no leader sees one.

## What the checker can see

One simulated flight of `faults.toml` with each bug of `tests/faults/plants.py`:

| Planted bug | Failed checks |
|---|---|
| No duplicate check | 7 |
| Acknowledgement after one copy | 8 |
| No fsync | 1 (`three_copies`, not a promise check) |
| Rebase by renumbering | 2, only because two nodes were stopped: a history holds no payload |
| Age before duplicate | None. `test_lost_acknowledgement.py` provokes it, and `refused_not_applied` then fails |
| Voting while recovering; a read below the reader's version | None |

One schedule rarely reaches those races, so the checker does not replace the fault search. On a
`pollard` run with 57,023 deltas it takes 29 s with two replay workers.

## Real processes

18 drones at 100 kbit/s, 30% loss, 15% duplication, 20% reordering, `send_redundant`, `max_base_age`
2 or 4. Every run drained with no violation. (Their 16 x 12 sensor leaves `reference_coverage` under
0.90, so they are not valid map measurements.)

| Schedule | Acknowledged, by seed | Refused |
|---|---|---|
| 58 crashes and pauses of replicas, scouts and the tablet, two every 6 s | 1,216; 1,354 | 6; 14 |
| 10 partitions, half of them one-way, with loss bursts; in each, scouts restart and the tablet is wiped, rolled back or crashed | 1,173; 1,173; 1,019 | 11; 20; 23 |
| A leader wiped or rolled back every 45 s, once together with a crash of all nodes | 2,146; 2,906; 3,164 | 5; 29; 20 |
| Two destroys, a replica paused until after its replacement, four scouts away for 200 s | 2,490; 3,525 | 32; 22 |

## Hot tiles

`python -m benchmarks.fault_missions hot-tiles pollard --set duration_s=200 --set drain_s=300`,
simulated, at about commit `6cadaba`:

| `max_base_age` | Acknowledged | Refused | Duplicate deltas at leaders | Applied twice | Longest gap of a hotspot scout | Longest wait for one grant |
|---|---|---|---|---|---|---|
| 16 | 56,506 | 0.42% | 8,454 | 0 | 49.7 s | 75 s |
| 4 | 57,023 | 0.79% | 8,528 | 0 | 52.3 s | 192 s |

No replica was replaced. Neither run drained within 300 s: the last deltas were acknowledged at 457 s
and 441 s, and the tablet was still receiving views at 500 s.

At commit `abea1dc`, age 4, stopped at 180 s: 30,868 acknowledged and 1.2% refused, but one hotspot
scout went **70 s** without an acknowledgement (the next worst, 54 s), which misses the 60 s limit.

## Failover

`python -m benchmarks.fault_missions failover SCENARIO --at-s T`, simulated. No run lost a delta.

| Scenario | Fault | Longest outage | Three copies after |
|---|---|---|---|
| `demo`, `send_redundant`, at 30 s | Each of 5 replicas crashed, and destroyed | 4.4 s | 77 to 101 s |
| `demo`, `send_redundant`, at 600 s (5,000 entries a shard) | Replicas 2 and 4 destroyed | 4.4 s | **143 to 289 s** |
| `pollard`, at 100 s | The hot leader (38) and two neighbours of the tablet (46, 48) destroyed | 1.9 s | 73 to 81 s |
| `pollard`, `send_redundant`, at 100 s, before the write schedule | 38 destroyed | 5.4 s | 83 to 89 s |
| The same | 48 destroyed | 6.8 s | **127 and 161 s** |

Again at commit `abea1dc`:

| Scenario | Fault | Longest outage | Three copies after |
|---|---|---|---|
| `demo`, `send_redundant`, at 600 s | Replica 4 destroyed | 5.9 s | **159 to 257 s** |
| `pollard`, at 100 s | 38 destroyed | 4.4 s | 73 to 81 s |
| `pollard`, at 100 s | 38 crashed; 48 crashed | 4.4 s; 0.8 s | |

## Found

- **Repair time grows with the log.** The learner applied about 40 entries a second at 90% of its
  processor, with a third of its radio in use. Behind the tablet's neighbour, the radios were at 70%.
  The times above are until the log was applied. [replica-recovery.md](../../replication/decisions/replica-recovery.md#long-logs)
  has the later changes, and the times until it is stored.
- **The final flush can collapse a gateway.** With replica 38 destroyed in `pollard`, 59 scouts were
  still busy 120 s after the sensors stopped. Their gateway ran at 85 to 93% of its radio and had
  expired 1,331 queued messages, while the swarm completed 20 reads a second. At `abea1dc`
  the same mission drained, after 114 s.
- **The tablet can report `is_drained` false with a complete map.** With replica 38 crashed, it held
  every tile's last version at full quality by 305 s, and the run still timed out at 320 s.

## The check at `0c24050`

No run broke a promise. The docs had gained two promises that a history shows,
and each got a check: `restarted_tablet_current` and `rebase_has_newer_base`. Both are shown to fail
on planted records only, not on a planted bug.

### Real processes, new seeds

The schedules above. All 13 runs drained and passed the 27 checks and the audit. The third seed of a
row ran at `04a07d8`, after two fixes to the runtime.

| Schedule | Seeds | Acknowledged | Refused |
|---|---|---|---|
| `faults.toml` | 9101; 9111; 9121 | 880; 893; 857 | 17; 9; 14 |
| Crashes and pauses | 9102; 9112; 9122 | 1,600; 1,437; 1,337 | 10; 22; 20 |
| Partitions | 9104; 9114; 9124 | 1,137; 1,249; 1,234 | 21; 22; 18 |
| Wipes and rollbacks | 9103; 9113 | 2,711; 2,508 | 14; 23 |
| Replacements | 9105; 9115 | 3,065; 3,429 | 34; 39 |

These histories hold one `unavailable` read in all, so they say little about that answer.

### Hot tiles again

Simulated, with `duration_s=200`. The small building is `testbed/missions/small.toml` with 55 drones.

| Building, seed | `max_base_age` | Acknowledged | Refused | Duplicate deltas at leaders | Longest gap of a hotspot scout |
|---|---|---|---|---|---|
| `pollard`, 1 | 16 | 47,463 | 0.58% | 7,120 | 48.6 s |
| `pollard`, 1 | 4 | 47,795 | 0.53% | 7,177 | 52.5 s |
| `pollard`, 9106 | 16 | 50,225 | 0.52% | 7,544 | 31.6 s |
| `pollard`, 9106 | 4 | 49,641 | 0.30% | 7,480 | 33.6 s |
| Small, 901 | 16 | 7,015 | 0.01% | 1,116 | 7.6 s |
| Small, 901 | 4 | 5,348 | 0 | 860 | 12.8 s |

No delta was applied twice, no replica was replaced, and the 70 s gap did not recur. The small missions
drained. **No `pollard` mission drained** within `drain_s=60`, so the benchmark reports those four as
failed, and the three checks of a drained run did not apply.

### Failover again

| Scenario | Fault | Longest outage | Stored | Applied |
|---|---|---|---|---|
| `pollard`, at 100 s | 38 crashed; 38 destroyed | 3.8 s | 71 to 73 s | 77 to 87 s |
| `demo`, `send_redundant`, seed 9107, at 30 s | Each of 5 replicas crashed, and destroyed | 6.1 s | 73 to 77 s | 85 to **137 s** |

All 12 missions drained, the two of `pollard` 86 and 98 s after the sensors stopped. **Three of the five
destroys in `demo` miss the 120 s limit**, each in one shard: its log was applied after 121, 135 and
137 s. Before a backlog could be deferred, the default seed took 77 to 101 s.

Commit `5fbcf8c` applied that limit to the stored log alone, which these three would have passed. It
applies to both times again, and `applies_s` is computed as `repairs_s` was before, so the test is as
strict as it was.

## The check at `4778f07`

A shared base may be older than its tile, so a scout could read a version below its own last outcome
without breaking any earlier check. `reads_follow_own_outcomes`, `rebase_base_current` and
`base_matches_view` cover that, and `restarted_reader_current` extends the tablet's check to scouts.
Two more checks confirm that the faults took effect. All are shown to fail on planted records only.

Real processes, one new seed per run. No completed run failed a check or the audit.

| Commit | Seeds | Completed runs | Acknowledgements | Reads | Of those, `unavailable` | Refusals |
|---|---|---|---|---|---|---|
| `a9ac274` | 12001 to 12013 | 13 | 48,346 | 64,797 | 424 | 694 |
| `d3e81a2` | 12100 to 12109 | 10 | 57,361 | 72,131 | 36 | 449 |
| `d6b844a` | 12200 to 12216, 12220 | 18 | 158,883 | 245,151 | 212 | 1,120 |
| `4778f07` | 12300 to 12311 | 12 | 69,680 | 125,030 | 164 | 833 |

Three runs had a tablet fault that hit no node, because the tablet was already down; none was at `4778f07`.

Except for `pollard`, the runs have 3 floors of 20 x 20 m, a 32 x 24 sensor, 18, 32 or 66 drones with
7, 20 or 50 on one landing, `send_redundant`, `max_base_age` 4 or 16, 30 to 55% loss, 25% duplication
and 20% reordering. In each, scouts are crashed, paused, wiped, destroyed, cut off and given 80% loss,
and the tablet is crashed, paused, wiped, rolled back and cut off. The runs at `4778f07`, which all drained:

| Further faults | Seeds | Acknowledgements |
|---|---|---|
| A hot leader wiped; rolled back; crashed. The next one crashes during the repair | 12305; 12306; 12308 | 5,490; 3,413; 3,092 |
| A hot leader destroyed, and the next one crashed after the replacement | 12304 | 4,338 |
| The same before the replacement, then `tilemesh recover` in flight | 12311 | 4,087 |
| A hot leader down for 110 s, and the next one crashed at about the time of the swap | 12307 | 4,133 |
| Five partitions, two one-way; 20 short outages of replicas | 12309; 12310 | 3,821; 3,273 |
| Ten scouts return from a dropout, and a floor stays partitioned for another 215 s | 12301; 12302; 12303 | 9,586; 8,582; 3,874 |
| `pollard` for 200 s with 16 faults of all eight kinds, without `send_redundant` | 12300 | 15,991 |

`pollard` with `send_redundant` and `max_base_age` 4 ran at `d6b844a`: 51,267 acknowledgements, drained at 404 s.

### Found

- **A wipe of the tablet aborted the first run of seed 12300** at 90 s. The fault injector's `rmtree`
  failed with `Directory not empty`, and an empty `node.sqlite-wal` was left in `nodes/tablet`, so another
  process had probably opened the database meanwhile. This happened in 1 of 54 runs. The aborted run has no
  `run.json` and was not checked. The table has a second run of that seed, on the same code.
  [The race is fixed](../../runtime/decisions/drivers.md). After that, at `fb9d72f`, both `pollard` cases passed all checks again: seed
  12400 with 16,097 acknowledgements, and seed 12401 with `send_redundant` and 51,064.
- **A destroy and then a crash can stop the hot shards,** as [documented](../../../docs/replication.md#faults).
  The three hot shards have the same members, so one such pair can stop all of them. It stopped shards in
  all six runs with a crash 62 to 79 s after the destroy: at 75 to 79 s, logs of 4,400 to 6,200 entries had
  not been swapped yet. Five runs used `tilemesh recover`, lost no acknowledged delta and drained. The sixth
  did not use it, and ended with a `final_recall` of 0.375.
- **A refusal need not lead to a rebase.** Without `send_redundant`, none of 39 refused deltas in two
  `pollard` runs was replaced. In the run that was inspected, each scout read the tile again and submitted
  nothing. That is correct if the new base explains the samples, which a history does not show.

## The check of in-sync replication

### A lost delta, found by reading

At `af47f62`, a partition, one crash and one rollback broke promise 1. No search or run had found it.

1. Both followers of leader A are cut off. A catches up B, which is no voter, and the witnesses commit
   the in-sync set (A, B).
2. B crashes before it stores that configuration. A non-voter renews its copy id at every start, so B
   looks wiped, although its log is whole.
3. A is rolled back. The election takes B for the one lost disk, so it trusts A's. In a scripted run,
   version 2 was acknowledged, and a confirmed read then returned version 1.

Random fault times rarely hit a window of one message. So the consensus search was aimed at it: crash the
recipient of a configuration that puts it in sync, and wipe, roll back or crash the leader within 2 s.
That variant is not in the repository; `test_election_after_rollback.py` scripts its cases.

| Of 375 survivable seeds | Lost a committed entry | Never healed |
|---|---|---|
| Before | 4 | 21 |
| No election over an in-sync member whose log is ahead | 0 | 26 |
| Also: a member is in sync only once it has stored that it is a voter | 0 | 0 |

### Real processes

One run per row, at `af47f62`. The first ten have 15 to 22 drones, `send_redundant`, 30% loss, 20%
duplication and 20% reordering. In each of them, scouts are also crashed, paused and cut off, and the
tablet is wiped and rolled back. Most ran on an overloaded host, so they are no measurements of time.

| Faults of replicas | Replicas | Acknowledged | Result |
|---|---|---|---|
| 23 crashes and pauses | 7 | 1,573 | Drained |
| Four leaders wiped or rolled back, two of them while all others crash | 7 | 1,795 | Drained |
| Six partitions, three one-way | 8 | 1,742 | Drained |
| The hottest leader and another replica destroyed at once | 7 | 2,181 | Drained |
| The same | 5 | 2,132 | Drained |
| Twice, a leader destroyed and the next restarted; then a wipe | 7 | 2,109 | Drained |
| Five leaders destroyed, 30 s apart | 8 | 2,026 | Drained |
| Three partitions, each with a wipe or rollback and three or four crashes | 12 | 1,830 | Drained |
| Three destroyed at once; then two, with a crash | 12 | 2,323 | Drained |
| Leaders paused for 35 s and cut off | 12 | 2,175 | Drained |
| A leader destroyed and the next restarted, 24 drones | | 979 | Drained |
| One floor's replicas destroyed; the same later, with a wipe of the tablet | | 959; 963 | Drained |
| Two destroyed at 1 s | | 991 | Drained |
| Attrition of 48 drones | | 2,343 | Drained |
| Two floors' replicas destroyed, 48 drones | 11 | 2,056 | **Two shards stalled** |
| `field-demo`; the same with nodes that stalled for 32% of the time | | 1,400; 231 | Timed out |
| `field-demo` with a rollback, a partition, a pause and two leaders destroyed | 8 | 1,381 | Timed out |
| The same without the shared channel | 8 | 1,654 | Drained |

No run broke a promise. After both fixes, the double loss among five replicas and the first two
schedules with twelve ran on new seeds, drained and passed all checks, with 2,136, 1,832 and 2,402 acknowledgements.

### The fault tests, read against the last release

Both searches became stricter: a lost copy is excused only if the leader could not know, and the
consensus search checks that every leader holds the committed entries. These tests became weaker:

| Test | Change | The old case today |
|---|---|---|
| Hot tiles at `max_base_age` 16 | No `send_redundant`, and 10 writers instead of 50 | Passes |
| A message arrives if a path exists | Four seeds instead of six | Passes |
| A redundant write is granted within 1.4 s once the relay is idle | Deleted | **Fails** |
| A link returns to its idle memory | Counts the buffer, not the whole mesh | Not run |
| A crash causes no copy | 10 s instead of 60 s, since repair starts sooner | Not run |

### Also found

- **`two_live_copies` raised false alarms** for 52 and 4 deltas in two runs that timed out. Followers now
  learn of a commit seconds later, and `replay` lists applied entries only. Each delta was in two or
  three `log` tables. The check now counts an identical record at the same index.
- **Two floors can hold a majority.** Four of a shard's seven voters were destroyed with them. Three
  acknowledged deltas were then stored on the survivor but never applied, so three checks fail on that
  run, although nothing was lost.
- **`run.json` has a fault's scheduled time.** On the overloaded host, one destroy came 1.5 s late, and
  `outage_blocks_answers` reported it.
- **One stall is open.** With crashes at any configuration, 1 of 450 further seeds never healed: the
  second fix exempts a shard that has had no in-sync members yet, and so has no data to lose. Without
  the exemption, that seed and 299 others heal; missions have not been measured that way.

## The check at `068f390`

After changes to the transceiver, routing, the consensus timers and the scouts' writes. No run broke a promise.
**Two search seeds still fail the progress check,** both beyond the fault model.

### Searches

New seeds, for 16 minutes. Each worker took every third seed, so the upper end of a range has gaps.

| Search | Seeds | Count | Acknowledged | Failed |
|---|---|---|---|---|
| Consensus | 7310000 to 7317750 | 7,179 | 404,933 applied | 7311722 |
| Whole swarm | 7320000 to 7320444 | 444 | 69,797 | 7320175 |
| `--field` | 7330000 to 7330164 | 126, of which 17 may need an operator and skip the progress check | 50,747 | **7330095** |
| Whole swarm, new model: at most four replicas, and the tablet is destroyed | From 7350044 to 7361744 | 103 | 13,566 | **7351604** |

| Seed | Cause | State |
|---|---|---|
| 7311722 | The test cluster caught its injected `PowerLossError` in `poll` only. A request to a dormant shard also syncs | The cluster is fixed, and the seed passes |
| 7320175 | Three replicas. One was wiped 10 s after the tablet's destruction | Passes under the new model |
| 7330095 | Two members were destroyed, at 29.0 and 35.2 s, and the third crashed at 35.8 s, before a seal. Its shard needs the operator, [as documented](../../../docs/replication.md#faults) | Still fails |
| 7351604 | Of five voters, one was wiped at 6.9 s and the tablet destroyed at 7.0 s. A pause and a partition delayed the repair, and a third restarted at 42.7 s. That is after the new model's 30 s, which were not raised for this seed | Still fails |

### Real processes

The drones explore three floors on shared channels with 30% loss. Unless it is `field-demo`, a run has 16 to 22 drones, 15% duplication,
15% reordering, `send_redundant` and `max_base_age` 2 or 4. In every run, scouts are also crashed, paused, wiped and cut off, and the tablet
is rolled back, wiped and crashed. All 19 runs drained, and passed the audit and the 33 checks: 28,341 acknowledgements, 922 refusals and
54,303 reads, 166 of them `unavailable`. Every fault hit a node.

| Faults of replicas | Seeds | Acknowledged | Longest time in which a shard gave a waiting scout no outcome |
|---|---|---|---|
| 13 crashes and pauses, 9 s apart | 7340001; 7340011 | 1,453; 1,263 | 23 s; 23 s |
| A leader wiped, and two rolled back, one as all others crash | 7340002; 7340012 | 1,621; 2,080 | 17 s; 16 s |
| Four partitions, two one-way, with a crash and a wipe | 7340003; 7340013 | 1,160; 1,298 | 56 s; 46 s |
| The leader and another replica destroyed at once, then a crash | 7340004; 7340014 | 1,896; 1,615 | 17 s; 16 s |
| A leader destroyed and the next restarted, then another destroyed | 7340005; 7340015 | 1,893; 1,503 | 11 s; 11 s |
| Two channels, 35% loss in bursts; leaders given 85% loss, paused and cut off | 7340006; 7340016 | 1,191; 1,417 | 23 s; 49 s |
| 100 kbit/s; all nodes crash, then a wipe as all other replicas crash | 7340007; 7340017 | 1,374; 1,248 | 60 s; 50 s |
| Leaders cut off nine times, then one destroyed | 7340008; 7340018 | 1,601; 1,062 | 33 s; 31 s |
| `field-demo`: partitions; a destroy and a restart; disk losses | 7340021; 7340022; 7340023 | 1,429; 1,702; 1,535 | 36 s; 17 s; not measured |

`d6208e0` changed the scouts' writes meanwhile, so the first four schedules ran again at `468341f`, on seeds 7340031 to 7340034. All drained
and passed the audit and the 33 checks, with 6,628 acknowledgements. Their nodes stalled for 12 to 21% of the time, so they are invalid as
measurements. The one with partitions had a `backlog_recall` of 0.892, under 0.95; the cause was not investigated. The searches were not repeated.

### A destroyed tablet is a lost voter

Seeds 910005 and 910161 stall, and the search's model was wrong. It treated the tablet as a client. Writes are promised to resume after
a destroy and a restart only with five replicas, and the fault model has one lost disk at a time.

| Seed | Voters | Why no quorum is left |
|---|---|---|
| 910005 | The tablet and two replicas, since the third had 95% loss and was dropped at 22.7 s | The tablet is destroyed at 23.8 s, and all replicas crash at 30.7 s. Two restarted voters of three may include an old disk |
| 910161 | The tablet and three replicas, or two in one shard | A wiped replica is not yet named again in two shards, the other two restart, and the tablet is destroyed |

`tilemesh recover` offers every shard of both runs, with no acknowledged delta lost. An odd count of voters costs availability here:
with the dropped replica as a fourth voter, the three restarted replicas of 910005 would have been a quorum.

| Option | Result |
|---|---|
| Hold these faults back | Rejected: the promises would no longer be checked there |
| Skip the progress check whenever the tablet is destroyed | Rejected: it would hide a shard that never drops the tablet |
| Count the quorum 30 s after the destruction, by the documented rule | Chosen. If it is gone, every other shard must have a leader, and the case must pass in full on a second flight in which the tablet returns after 100 s |

No case or fault changed. The second flight was needed in 17 of the 103 seeds above. `test_lost_tablet.py` shows that the model still catches
a tablet that is never dropped, and a quorum rule that waits for it.
