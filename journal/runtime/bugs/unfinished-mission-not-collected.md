# A mission whose hosts were all down at its end could not be collected

An independent test of the operator's tools sent SIGTERM to every process during the drain. `collect`, `node` and `report` all refused,
which left no way to audit the disks.

**Cause.** `collect` needed a host's result.

**Fix.** It writes an invalid, interrupted run that ends at the last record. A SIGTERM handler would not have covered a power cut.
Without any result, the targets of the scenario's faults are unknown: crashes count as outages, and a destroyed disk prevents the
audit.

**Test.** `test_mission_that_no_host_finished_is_collected_as_interrupted`. The original case is collected, with exit code 1.
