# Searching for faults under field conditions

## The problem

At 71a136c every test passed, while unmodified `field-demo` stalled for good on one seed in thirty and
two destroyed replicas could lose acknowledged deltas. Three things hid that:

- No suite explored or shared a channel, so members never flew, moved or became slow.
- The search held a fault back until the product's own state said that the last one had healed, and
  skipped its progress check if a replica restarted beside a destroyed one. That is exactly the stall.
- The independent checker checked progress only in runs that drained, and a stalled run never drains.

## Design

- **Nothing is held back.** The schedule comes from the seed and the documented limits alone.
  Progress is excused, and counted as `progress_unchecked`, only if two floors held all members or half
  of the voters of a shard, or if a replica also flew into the building. Nothing may be lost even then.
- **Each case ends by wiping the tablet.** A swarm that has finished exploring writes nothing, so a
  shard can stop without any client noticing. A tablet without state gets views only from shards whose
  members confirm an index, so its map is a black-box test of every shard.
- **Two faults are aimed** by the leaders' published status, since their windows are too short to hit
  by chance: the power cut just after new voters are named, and the destruction of the two members that
  hold a slow member's entries.
- **The checker judges every case,** in addition to the audit and the online checks. Without a drain,
  it requires whatever geometry is two minutes old to be resolved, copied and on the tablet.

A case has 7 to 23 drones and costs 20 to 60 processor seconds.

## What it finds on the code of 71a136c

| Mix | Seeds that failed | How | The known fault |
|---|---|---|---|
| `attrition` | 24 of 36 | Stall | Two dead voters and a restart; `field-demo` seed 8269 |
| `launch` | 35 of 36 | Stall | A minority lost before the first election |
| `floors` | 13 of 36 | Stall; two with lost deltas | Members in one pack; two floors lost |
| `slow_member`, victims drawn at random | 5 of 36 | Lost deltas | A live member dropped after 4 s |
| `double_loss` | 1 of 36 | Stall | |
| `restarts`, at random times | 0 of 36 | | |
| `restarts`, aimed, with 12 or 20 replicas | 4 of 56 | Stall | A restart during a change of voters |
| `partition` | 0 of 36 | | |

## Reverted fixes

Each plant reverts one fix, and `make test` requires the suite to notice. The counts are from 67a45f8; at dc95b43 every plant was still caught.

| Fault | Plant | Mix | Seeds that failed | Seen by |
|---|---|---|---|---|
| A live member dropped after 4 s | `drop_slow_member` | `slow_member` | Not counted | The independent checker |
| Two dead voters and a restart | `omit_tablet_witness` | `attrition` | Not counted | The independent checker |
| Members in one pack | `write_in_one_pack` | `pack` | 3 of 4 | The independent checker and the audit |
| A minority lost at launch | `launch_with_odd_voter_count` | `launch` | 4 of 4 | The search and the independent checker |
| A restart during a change of voters | `disown_invitation` | `new_member` | 4 of 4 | The search: the swarm never drains. The independent checker is silent, since no client had written to that shard |
| The slow repair | `time_out_slow_copy` | None | 9 of 9 | `test_copies_through_one_congested_radio_depose_no_leader`, on the replication service alone |

Three of the four new plants passed the suites that were meant to find them:

- **`floors` lost no delta in 6 seeds,** though it stalled in two. With the plant, a written shard has all copies on two upper
  floors for as little as 6 s. A destruction at a random time from 40 to 50 s missed that in 4 of 4 seeds,
  so `pack` waits for it. Without the plant, no such moment arose in the first 70 s of three seeds.
- **`restarts` found nothing in 6 seeds.** Eight voters outlast three that disown their state. The stall needs a new
  *member* that disowns it beside a wiped leader. A cut as the leader names that member hit 1 of 6, since the
  configuration usually died with the leader's disk. `new_member` waits until one follower has stored it, and passed 4 of 4 without the plant.
- **`test_slow_copy_after_a_double_loss_deposes_no_leader` passes with its fix reverted.** It delays messages, but lets any number
  travel at once. The new test puts a leader's appends in one queue:

| Queue, B/s | Seconds without a write, and elections | With the plant |
|---|---|---|
| 1,500 | 19 to 21; 1 | 27 to 95; 5 |
| 900 | 28 to 33; 1 | 97 to 141; 10 to 13 |
| 600 | 44 to 53; 1 | 429 to 586; 30 to 39 |
| 400 | 74 to 148; **2 to 4** | 351 to over 600 |

At 400 B/s the leader is still deposed a few times, and the repair ends. No whole-swarm case reproduces the slow repair.

## Real processes

`tests/independent/field_faults.toml` flies 11 exploring drones on 16 shared channels with `send_redundant`. Two scouts and two of the five replicas are
destroyed, a leader is wiped and another crashed, and the tablet is wiped after the sensors have stopped. The test requires the run to drain, and all 33 checks to pass.
Its first two runs did; the first had 751 acknowledgements. It takes about 70 s.

## Wrong guesses

- **The first `floors` cases were unfair.** Losing two floors cuts the mesh, and the sensors stopped 10
  to 40 s later, after which no drone can fly to mend it. Some of the 13 above are of that kind. Those
  cases now fly 100 s longer.
- **Cutting the power at any change of configuration** found nothing in 36 seeds of swarms with up to
  16 replicas on five floors, where voters hardly move.
- **The checker reported losses that were none.** A shard that loses its quorum within a second of a
  commit stores that entry and never applies it, so the replay omits it. Four cases looked like lost
  deltas after the fix. The checker now also reads the stored logs; the table counts only losses that the
  audit confirmed.
- Three replicas that lost one never counted as drained, since the driver awaited a replacement that
  cannot exist. That was the driver's fault, and is fixed there.

## 400 whole missions

`field-demo` with `drain_s = 300` at 40ae31d, seeds 731000 to 731199, judged by the independent checker:

| Faults | Missions | With lost deltas | Stalled for good |
|---|---|---|---|
| The packaged ones | 200 | 0 | 0; 35 needed more than the packaged 60 s to drain |
| Two replicas destroyed at once, between 1 and 100 s | 100 | 0 | 2 |
| The same, and the packaged crash | 100 | 0 | 8 |

- **The two:** the top floor's replica heard only the tablet, or nobody after it had once heard the
  tablet. It took that for contact, or for a tablet that is off, and stayed. The tablet forwards nothing, so
  no shard had a quorum. Such a relay now searches, and both seeds drain. The search's buildings, 16 m wide, had not shown this.
- **The eight:** the crash hit the only surviving member, from 9 s before the loss to 12 s after it.
  Its disk might be old, so the rules require the operator. The summary advised waiting; it now reads the disks, as `tilemesh recover` does.
