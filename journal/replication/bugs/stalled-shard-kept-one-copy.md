# A shard without a quorum kept one copy for 76 s, and then lost 165 acknowledged deltas

**Found by** the audit of `benchmarks.limit_missions lost-floors --operator`, seed 8802. **Open.**

**How it showed.** Shard 1, of the ground floor, had the members 48, 44 and 46. The collapse of floors 4 and 5 at 110 s destroyed three of its ten voters. The scenario's usual faults then destroyed 48 at 117 s,
44 at 129 s, and 46 at 204 s. The operator recovered the shard at 231 s, without a log. A repetition on a78e230e shows no change of its configuration from 100 s on.

**Cause.** Only a leader makes a new copy, and without a radio time a tablet archives only what a leader withholds. So the last member stayed alone, beside a tablet.
That is more than the one crash of the first promise, but the loss was avoidable. [Ten voters](../decisions/lost-floors.md#how-many-voters) reach higher than eight, which may have exposed this shard to the collapse; not measured.

**Not tried.** `Archiver._needs_shard` could include a shard that `StallMonitor` reports without a quorum, before the recovery is offered. A recovery restores archived deltas already.
Many tests of recoveries rely on a stalled shard's lost entries, and need another premise then.

**Test:** `test_last_member_of_a_stalled_shard_does_not_keep_the_only_copy`, an expected failure.
