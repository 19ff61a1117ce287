# Without the tablet's disk, `audit` and `replay` accepted another model

An independent test of the operator's tools destroyed the tablet and changed the weights: 54 mismatches and 521 violations.

**Cause.** Only the tablet's database was asked for the model.

**Fix.** The plan's hash is checked too. It is not enough, since only `plan` of this release stores one, so a run is also refused
if none of its logged deltas is of the installed model. A run with some deltas of another model is still audited.

**Test.** `test_other_model_is_refused_without_the_tablets_disk`. Both original commands exit with 2.
