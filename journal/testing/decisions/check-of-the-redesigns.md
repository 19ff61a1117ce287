# An independent check of the redesigns

The redo log, withheld acknowledgements, the single recovery path, the registers and the pushed feed all came after dc459b5. A reviewer who wrote none of them
flew real processes under faults, checked the clients' records against the documents, and read the tests that had become weaker.

## Missions

There were 35 missions with 340 faults: 31 with `tilemesh run`, and four with `plan`, `node` and `collect` on three or four hosts, all on loopback. Six clients read the map and
wrote markers and the priority region, and a seventh approved recoveries. The checker imports no product code. It found four errors that were planted in a record of markers.

| Recorded | Count |
|---|---|
| Acknowledgements, refusals, reads | 11,980; 64; 25,208 |
| HTTP answers, and complete reads of the markers among them | 18,003; 4,419 |
| Writes of markers and of the region: saved, pending | 1,277; 1,154 |
| Approvals of recoveries: of shards, of holders | 73; 5 |
| Deltas and views that were restored | 479; 157 |
| Wipes and rollbacks, destructions, damaged files | 42; 20; 36 |

The machine was overloaded, so only seven runs were valid as measurements. In the others, every node also paused at random, and no time here is a result.
The missions ran on four successive trees. Only three had launch ids, and none of those had several hosts.

| Promise | Result |
|---|---|
| An acknowledged delta survives, and is applied once | Held, also in six collapses that took every replica of one or two floors |
| Versions only rise, also over HTTP; no content is invented | Held |
| A refused delta is not merged | Broken once, as [documented](../../../docs/guarantees.md#after-a-recovery): a second recovery, from an empty survivor, restored a delta that had been withdrawn. The audit reported it |
| A complete read has every saved marker and region, no replaced text and no number twice | Held |
| No tile is observed in the future | Held |
| Saving resumes | **Broken for markers** in two collapses; see below. In five collapses and one double loss, the survivors could not spread, so acknowledgements stayed withheld, as documented |

The four stress scripts of dc459b5 pass, and so does the stricter copy of the one for markers.

## Finds

| Find | How | State |
|---|---|---|
| [A lost write was answered as saved](../../tablet/bugs/lost-write-was-answered-as-saved.md) | Reading | Fixed |
| A beam that fell on verified floor was free in ROS maps | A dropped assertion | Fixed in the export. The tile's state keeps the old verdict |
| [A fallen deck stayed drawn](../../model/bugs/deck-seen-edge-on-stayed.md) | Five dropped cases | Fixed |
| [One collapse ended the saving of markers](../../tablet/bugs/collapse-ended-the-saving-of-markers.md) | Missions | Fixed by a recovery, which the same seed then used |
| [A lost holder was never removed](../../tablet/bugs/lost-holder-was-never-removed.md) | Reading | Fixed |
| [A dead reserve became a voter again](../../replication/bugs/outage-shrank-the-voters.md#a-dead-reserve-became-a-voter-again) | Compound search | Fixed |
| A shard without flash was not listed as stalled | Its author | Fixed |
| The compound search's overlapping outages stall on about one seed in four, and on two of six at dc459b5 | Compound search | **Open.** The next fault comes before a silent voter is dropped, so the shard needs the operator, which the case does not allow |

Compound seed 9460022 is of that last kind. Its survivor had every delta, and the tablet offered the recovery. The marker mission that never became usable again had lost two of five
replicas, and then the disks of a third and of the tablet within 3 s. That is beyond the fault model, and nobody approved a recovery.

## Two arguments

**Two old disks with an earlier configuration.** The limit is stated truly, but "it equals a launch" covers only the first configuration. In a script with three replicas and a tablet that missed the
later configuration, two old disks waited if theirs had three members in sync; that is now a test. If it had two, they elected a log that lacked an acknowledged delta, on three of three seeds. That
state equals a power cut after a repair on two copies. A rule could refuse it, at the price of an operator after each such power cut. So it is a choice, and no impossibility.

**Three replicas need not withhold.** This holds within one launch: after the loss of all copies at most one replica is left, so no scout could write again. It fails once a later launch or a
replaced host can bring replicas.

## Weakened tests

| Test | Was the old one wrong? | Now |
|---|---|---|
| Timeouts of 15 and 45 s; the token and clock of overrides; subscriptions; "current"; parity; a clock's lead | They asserted deleted mechanisms or dropped claims | The replacements are as strict |
| Three of eight voters destroyed in a power cut | Yes, since safety now wins | The original faults are back, and checked through the recovery |
| Excuses in the searches, the audit and the checker: lost proof, no spread, a superseded version, a withdrawn copy | Yes | Accepted. Each needs independent evidence, and progress is still required. The fault search never ends in permanent withholding, since it then lifts the rule |
| Flash sizes as shares of two files; bit flips over both; a diagnosis after 25 s | Yes, for the new format | Accepted |
| Three of five holders lost one by one | No | Restored |
| Fallen decks from 0.15 to 0.3 m | No | Restored |
| The top of disputed rubble | Yes: with the fallen decks' cases, it demanded a guess | Accepted. No cell of it is free |
| Jumps in gaps | The new one looked only at the last frame | It checks every frame |
| Small sensors that restart before the first write | Yes, but the new one passed if nobody wrote | It requires an acknowledgement. Only one of its four scouts verifies its pose, where all four used to write |
| A low partition in a ROS map | No | Restored |
| Unverified floor over or beside a drop; the guesses about rails | The claim has changed | **Weaker:** the bounds are four and seven times as high, and a route's unverified stretch may pass a drop without naming it |
| The page after a rollback | Yes: it may hear of a version that it never draws | Accepted. It expects exactly those columns to be unknown |
| The feed's memory; colour on a busy channel | They measured state and a traffic class that are gone | Accepted |
| Control messages within 50 ms | Yes, on a full link, whose burst alone takes 51 ms | Accepted. The two new tests bound the wait on every seed |

The deleted tests of progress, and the changed ones of the input readers, were not reviewed.
