# An independent check of early votes, overlapping sorties, orders, findings and adapters

## Problem

These features were tested only by their authors. The tester wrote none of them, but wrote the fixes below unless a row says otherwise, and those have had no second reader.

## Promises and results

| Promise | How it was checked | Result |
|---|---|---|
| [The five](../../../docs/guarantees.md), with early votes, superseded seals and two-copy commits | `incident_search --launch`; the consensus search with every third copy counted as slow | Held. Two kinds of stall |
| No acknowledged delta of any sortie is lost or applied twice, and a version has one content | `incident_search`, also with `--overlap` and `--stranded`; `plan`, `node` and `sortie` on three hosts that were killed | Held |
| `lost-logs/` counts as no copy | Its only uses are the checks of reads, bases and refusals' versions. The test of a truncated archive has that directory | Held |
| An [order](../../../docs/homing.md) outlasts wipes and restarts, and ends with its sortie | HTTP clients on two tablets, and each drone's activity | Held, also when a joined sortie's own logs began. A drone that launches or restarts in flight flies on for about 2 s |
| A number names one person or marker | The same clients, while each tablet missed what the other did | **Broken** for both; fixed |
| A tablet says when it may lack markers | The same | **Broken** across sorties; open |
| Floor with a visible person is not shown as searched and empty | One flight with and without textures | **Broken** without; fixed |
| No "no change" where nobody looked | A tablet that was off from 35 s, and a sortie with a small region | **Broken** in two ways; fixed |
| A silent autopilot lands | A simulated autopilot whose messages end at the arming | **Broken**; fixed |
| Users' text stays text, and bad input gets a clear error | Mathtext, markup, control characters and surrogates as authors, in the PDF and MCAP; 12 queries; 11 bad `sortie` commands | Held, but for `--region` and `--output` |

| Missions | Count | Reads, submissions and acknowledgements | After the last fix |
|---|---|---|---|
| `--launch`, real processes | 15 | 44,936 | 3 |
| Incidents, real processes: plain, `--overlap`, `--stranded` | 3, 9, 7 | 82,089 | 0, 2, 3 |
| `--stranded`, simulated | 8 | 22,763 | 0 |
| With an HTTP client on each of two tablets, real processes | 11 | 32,001 | 1 |
| Two sorties on three hosts on loopback | 2 | 3,345 | 0 |
| Consensus search: 60 plain seeds, and 750 with slow third copies | 810 | | 150 |

The independent checker found no violation in any mission. Three consensus runs stalled, and none gave a wrong answer.

Not tested: `node --devices` beyond its own tests, TAK with findings, owner tags beyond reading their code, and swarms of over 15 drones. The machine was overloaded, so most real-process runs did not hold their speed.

**Wrong guess:** that the random incidents still test the archive. Drones now come home, so their disks fill every gap: with all archives deleted, one run still passed the audit. `--stranded` destroys the replicas.

## Findings

| Finding | Cause | State |
|---|---|---|
| P103 was a confirmed person on one tablet, and a rejected one on the other | Each sortie's holders start empty, so they cannot show an earlier claim | Fixed by its author: each sortie has its own range |
| Two markers got id 41. Once merged, that id meant the victim, so the note's client would have deleted it | The same | Fixed in the same way |
| A tablet lacked a saved victim while `may_lack_markers` was false | The same | [Fixed later](../../tablet/decisions/markers-across-sorties.md) |
| 0 of 4 people were listed without textures, and 4 of 4 with them | A flat body needed an outline in the colour image | Fixed by its author: 4 of 4, with 2 false |
| Four tiles that only sortie 0 had seen counted as compared with it | The limit was the tablet's last record, not the next launch | Fixed |
| A tile counted as compared although 75% of its surface was unknown then | One occupied cell sufficed | Fixed: at most 15% |
| ArduCopter never landed if its messages ended just after the arming | The last message said "on the ground", so only a disarming was sent | Fixed |
| A failed `sortie` left the tablet with that sortie's first versions. `--region` took `inf` | The tablet was prepared first, and without a sync; the option skipped the schema | Fixed |
| The audit refused a run of two sorties as incomplete, after any outage of an early scout | It named later deltas' authors by the first plan | Fixed |
| Three live replicas never elected a leader after two rollbacks | [A pre-vote named a silent leader for ever](../../replication/bugs/elections-outlasted-their-timeouts.md) | Fixed. Seed 7740050 stalled too, and passes now |
| The writers of `LaunchSearch` seed 7740055 never find a healthy shard | Its first members are gone, and replica 4 redirects to them. The search's client follows that for ever | **Open**, in the search. By its code, a scout ignores a redirect of sequence 0, and asks every replica |

**Markers that a tablet missed.** Loading the registers with the checkpoint would help only if the launching tablet has them. The flag needs more: a tablet without a complete read at the end of each earlier sortie
sets it, until a register says that a tablet without such a gap has saved all its writes on this sortie's holders. That tablet's node must first know that the viewer's thread has loaded the file.

## The proofs

- [Early votes](../../replication/decisions/first-voters.md#one-crossing-instead-of-three) equal slow ones. A voter stores the term before it votes, and after a restart it never votes in that term. A late winner commits nothing without a quorum for its configuration.
- [Superseding](../../replication/decisions/failover-rounds.md#why-superseding-is-safe) holds. The code supersedes only its own proposal or invitation, takes the previous voters from the committed configuration, and clears that right for an inherited joint one.
- Two-copy commits change no acknowledgement's rule. Readers can now see an entry sooner that has only two copies.

## Changed tests

| Test | Verdict |
|---|---|
| `check_every_sortie_writes` | Too lenient for a joined sortie: its scouts or its logs sufficed. It now needs both |
| The feed's credit, which had 90 s to recover | Restored to 55 s |
| `test_followers_climb_faster...` | **Weaker:** a drone is told the shaft. Nothing requires that a passage that was really found speeds up its followers, and on three of four seeds it had not |
| The task of a scout without frames | **Weaker:** only the 70 s bound the delay after the arrival |
| Thin hazards at 190 s | As strict on safety, which is checked at 130 s too; **weaker** on the verified share |
| A turn of 5 degrees | **Weaker** than its first form: 20 s instead of 10 |
| The picture of a person | Waits 55 s instead of 40, for another design |
| Archives, flying shards, searched floor, the marginal link, coverage, refinements, `is_appearance_delta` | As strict or stricter |
| Planted bugs that skip a run which the audit refuses; `same_floor` in `slow_applies` | As strict: each plant must still break its promise |

The occupancy, ROS export, sortie recall and 16 x 12 restart tests, and the bounds of unverified floor, were not read or restored. The arguments in `pose-steps.md` and `far-readings.md` hold where no pixel differs.

## Limits that have no fix

A known issue belongs among them only if no rule could tell two worlds apart, or every copy is gone.

| Issue | Verdict |
|---|---|
| A gap under 0.15 m or a lone rod; both files of a lone survivor; an earlier release's only copy; every disk restored from a backup | It does |
| A replaced tablet's older map | It does: that is a partition. Its notice was not checked |
| A hole under unverified floor; a move within the error radius; walls older than their tile | It does not, since a finer model or more bytes would fix each. The product's claim is true, so none is a wrong answer |
| A collapse in a building of one floor | It does not. The archive could cover it without a radio time, so it is a loss |
