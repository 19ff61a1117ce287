# The report counted an epoch as a million versions of base age

**Found by** an independent test of the operator's recovery.

**How it showed.** `dropout.oldest_base_age` was 4,000,007 in a run of 278 deltas, so `min_base_age = 200` counted as met.

**Cause.** `summarize_dropout` subtracted versions that include their epochs.

**Fix.** It subtracts the counts of deltas. A recovery can shorten the log, so the result is at least 0. The audit's check of a
`stale_base` refusal keeps the epochs, since a base of an earlier epoch is rightly refused.

**Cost.** None: without a recovery, every epoch is 0.

**Test.** `tests/evaluation/test_base_age.py`.
