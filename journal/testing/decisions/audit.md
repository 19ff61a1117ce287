# What the audit checks, and what it cannot

## Problem

The audit must catch a broken promise from files alone, raise no false alarm under any fault, and be
cheap enough to run after each of 10,000 simulated missions.

## Decisions

**Replay has its own apply rule.** Calling the replicas' state machine would be less code, but a
replica without a duplicate check would then replay to the same wrong tile. The rule is ten lines.
Only the merge arithmetic is shared.

**Equal logs are replayed once.** Per tile, a replica whose entries are a prefix of another's shares
that replay. The entries are compared in full first, and each replica's stored tile is still compared
with its own log's result. `demo` (855 deltas, 1,974 reads) takes 0.5 CPU-seconds with warm kernels,
and `pollard` (22,408 deltas) 23.

**A rebase that only changes the base number.** Three checks were considered:

| Check | Verdict |
|---|---|
| The payload differs from the refused one | Rejected. An honest fit gives the same bytes on a blank base, or when others changed only another part of the tile |
| The scout had read the base version | Kept, but a scout could read the new version and still relabel |
| The digest of the view that was fitted on equals the log's view at the named version | Kept. The `submit` record gained `base_digest` and `base_quality` for it |

**Two copies, after disks were lost.** Requiring two copies at the end fails every run that destroys
a replica late. Excusing any lost disk would excuse almost everything. A missing copy is excused
only by a member of that shard whose disk was lost after the submission, or that is still rebuilding
it. No copy at all is always a violation.

**Uncommitted entries.** A replica can crash after it stores an entry and before it stores that the
entry is committed. Clients' records are therefore compared with the most recent log including its
tail, while stored tiles and agreement use the committed part only.

**The tablet's database is audited as a reader.** Its history says what it decoded, but the operator
sees what it stored.

**Another model is refused.** After a change of the decoder's weights, every logged delta would
replay as `wrong_model` and the audit would report all data as lost. It now compares the model hash
first and exits with code 2.

## Limit

Final disks do not show when a copy arrived, so an acknowledgement after one copy is caught only if
the second never came. The fault search checks the synced copies at the moment of each
acknowledgement.

`tests/evaluation/audit/test_checks.py` damages one real run in each of 30 ways, and expects the matching
violation.

## What counts as a violation

The audit replays every log with its own copy of the apply rule, and compares the result with what
clients recorded. It needs no building.

| Promise | A violation is |
|---|---|
| 1 | An acknowledged delta on no replica, or on one only while no other member has lost its disk since |
| 2 | A stored tile that its own log does not produce; replicas that disagree on a version; an acknowledgement that the log contradicts, unless its delta was restored and the log has another epoch by now; one id with two contents; `replaces` that names a delta that was not refused, or names one twice; an unreadable disk |
| 3 | A reader's version that goes back, also across its restarts; an answer without its version |
| 4 | A delta applied on a base older than `max_base_age`; a refusal without a final reason, for a base that was not stale, or of an applied delta; a base version that the scout had not read; a `base_digest` that is not the log's view at that version, as after a rebase that only changes the number |
| 5 | A read, or a view in the tablet's database, whose version, `digest` or `view_digest` the log does not produce; an applied delta that no client submitted |

The audit sees the disks as they are at the end. It cannot tell whether a second copy arrived
before or after the acknowledgement; the fault search checks that at the moment of each one.
