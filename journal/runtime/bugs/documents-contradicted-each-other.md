# The documents contradicted each other

**Found by** a comparison of every promise in the README, the changelog, the manual and the independent checker.

**Cause.** The changelog stated fixes without their exceptions, and some pages outlived a fix. No promise was weakened: where the product
breaks one, the promise stays and links to the known issues.

| Question | The product | Evidence | Change |
|---|---|---|---|
| Can a vanished outcome apply a delta twice? | No longer | `test_vanished_outcome_does_not_let_a_delta_apply_twice` | The table of faults names a vanished record |
| Does a promise depend on clocks? | Hosts share one time. A driver's own clock orders its evidence, and three known issues need a wrong clock | `tests/runtime/hosts/test_clock_offsets.py` | The promise links to those, and the driver's API says what its clock decides |
| Does late evidence close a hole? | Not in an unmapped deck any more. About 1% of the holes of 0.5 m still read as floor | `test_late_evidence_leaves_a_small_hole_in_an_unmapped_deck_open`; the share is the manual's | The changelog links to the model's limits |
| Does a lost scout stay lost? | Yes, also after a restart, unless neither the tablet nor a mapped wall shows its error | `tests/nodes/test_restarted_poses.py`, with that expected failure | The changelog names the exception |
| Do signs arrive with the geometry? | They are sent right after it. 7% of `field`'s stay illegible | The manual's figure, not measured again | The changelog links to it |
| Do copies span floors at an acknowledgement? | Not after 45 s, and writes do not wait if the landed replicas allow no spread | `Placer.check_spread`, and an expected failure in `tests/replication/test_copy_limits.py` | Both cases are stated |
| Is a stalled shard silent, or answering? | Both: it has reported no ability to commit for 30 s, and a voter answers the tablet's query | `StallMonitor.poll_shard` | Both pages say so |
| Is an export without surface empty, or refused? | The command writes an empty PLY or LAS, and a download gets 400 | `export_map`, `tests/viewer/server/test_api.py` | The manual states each |
| Does every earlier run open? | `view`, `export`, `audit` and `replay` do. `report` refuses a few, and `recover` and `node` those of the first release | `tests/compatibility` | The changelog's opening names all three |
