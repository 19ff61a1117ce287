# The fault searches excused stalls, and omitted the faults behind the worst bugs

A review of the project's records found it. If one shard might need the operator, the whole-swarm search skipped the progress check
of all shards and counted the seed as passed: 17 of 126 field seeds. The consensus search checked no progress in a quarter of its
seeds. Both held back restarts after any destruction.

## Cause

Each exemption was added when a seed stalled, as one flag for the whole case. The searches had no operator.

## Fix

- Every case requires progress in every shard.
- Faults beyond the fault model only *permit* a recovery; after the loss of floors, only of the shards whose configuration lost half
  of its voters or all copies. The case's operator approves the tablet's offer, or runs `tilemesh recover` if the tablet is gone, but
  only for a shard that `stall_proof.py` shows to have no quorum or no provably complete log. The search prints those seeds.
- A restart beside one destroyed replica is neither held back nor excused any more.
- The consensus search writes to each shard after its multiple losses, with the same proof before a recovery. It cannot if one
  replica is left, and counts those seeds as `one_replica_left` (1 of 100).
- The default search asked only the replicas whether a shard had healed. With the tablet as a voter none ever had, so it held back
  every destruction and every second disk loss. We noticed since 30 seeds of `replacement` destroyed nothing. `test_fault_model.py`
  failed before.
- `--compound` adds damaged records, a damaged entry in every log, full disks, overlapping outages and lost quorums.

| Option | Verdict |
|---|---|
| Skip progress only for the stalled shard | Rejected: the recovery stays untested, and the run never drains |
| Approve every offer of the tablet | Rejected: any stall would be recovered, and pass |
| Prove the stall with the product's `is_quorum` | Rejected: a wrong rule would excuse itself |
| Recover every provable stall, whatever the faults | Rejected: a bad choice of voters loses a quorum provably, and is a bug |

## Reverted fixes

Each is found within ten seeds of its mix: no scrubbing, a log cut at its corrupt entry, a tablet that stops on a full disk, no
reserves, an ignored recovery, and no restoration after one.

## What the stricter searches found

- [A run drained on two copies](../../runtime/bugs/drain-ended-on-two-copies.md). Fixed.
- **A scout can end out of contact.** In field seed 9100031 it lost its last link at 155 s and explored on. Its sensor stopped at
  170 s, so it could not fly back, and 26,206 samples never arrived. Three replicas in ten floors show it without a fault.
  [Fixed](scout-ended-out-of-contact.md).
- Of ten seeds that destroy two floors, five needed the operator, four of them for all ten shards.
- The first `overlapping_outages` allowed no recovery, and one seed stalled. A replica and the tablet had crashed, and two of five
  replicas were destroyed while the tablet was still a voter. No quorum is left if a restarted disk may be old. The mix now permits
  a recovery if the tablet crashes, and that stall is a scripted expected failure.

Wrong guesses: three stalls after a full disk were the harness's, which never lifted the tablet's limit. And two random replicas
were not two members of any shard, so the scripted loss now aims at members.

## The seeds that once stalled

910005, 7320175, 910161 and 7351604 are in `test_lost_tablet.py`, which now judges the quorum 30 s after the tablet's loss, so a
later fault excuses nothing. Field seed 7330095 no longer stalls; `test_shard_recovery.py` has it, and its faults as a script.

## Tests

`test_shard_that_needs_the_operator_exempts_no_other`, `test_search_checks_progress_after_the_loss_of_floors` and
`test_compound_search.py`. Each case takes 13 to 71 s on a loaded machine.
