# What the searches and the checker excuse, and which tests stay weaker

## Problem

A review of the project's records listed seven excuses in the fault search and the independent checker, and several tests that had been weakened after failures. An excuse is sound only if it follows from
[the fault model](../../../docs/guarantees.md), or if another check covers what it hides. This is a reading of their code; it removed none.

## Excuses

| Excuse | Verdict |
|---|---|
| The plain search holds back a second disk loss until the first has healed | Follows from the model: an acknowledgement needs two copies, so two losses may take both. `double_loss_s`, `--field` and `--compound` do destroy two replicas at once, and check every promise |
| After the faults, replicas that cannot spread, and have no tablet, acknowledge anyway | The product rightly withholds there for ever, so the case could never drain. The patch only adds acknowledgements, which every check of safety then covers. It applies only once all tablets are destroyed and the survivors' true floors allow no spread, so it hides no stall that the product could avoid by acknowledging. It does hide whether a relay could still have flown to another floor |
| A read of an unacknowledged version counts as valid if the harness saved its destroyed log | **Hides a broken promise:** a reader can see a version that one collapse then takes. The saved log still proves the read's content, and counts as no copy. The excuse must go when readers see only what may be acknowledged |
| A member that later lost its disk counts as one of the two copies | No final disk can show more. The search checks the same at each acknowledgement, on the synced disks. It excuses only a lost copy of which the leader cannot know |
| After a disk's loss, a restored delta's base age is judged by the first version that its record names | The log that applied it is gone. It applies only to a delta without an acknowledgement or a stored entry, either of which is checked instead |
| Tiles of shards without a quorum are excused after a collision | Only if over two of five replicas are destroyed, which no majority survives. All other shards must progress, and every promise of safety is still checked. The collision itself is a fault of the flight |
| Landed disks fill the archives' gaps | Covered: the handover search, `--stranded` and the tests of lost checkpoints let no disk come home |

## Weakened tests

The [second reading](check-with-operators.md#second-reading) restored those that the product could meet. The original limits were tried again, and the product still misses them:

| Test | Original limit | Measured | Now |
|---|---|---|---|
| Followers' climb, in a shaft that a drone has found | 0.7 m/s | 0.58 m/s | An expected failure, beside the weaker test |
| A turn of 5 degrees in a planned flight | 10 s | One turn is missed | The same |
| A person's picture | 40 s | Two of four candidates have no colour | The same |
| Thin hazards' verified share at 130 s | 40% | Not measured again | Required of one seed, and an expected failure of the other |
| The bounds of unverified floor; four restarted scouts of 16 x 12 pixels | | Not measured again | Weaker |
