# The audit did not report a version that was acknowledged to two deltas

**Found by** an independent test, which rolled back two replicas and the tablet while the third replica was down.

**How it showed.** Seven versions were acknowledged twice, without a recovery. The third replica returned and restored the first deltas. The audit
failed only for the readers whose versions had fallen, and listed nothing under promise 2.

**Cause.** Any restored delta could have another version than its acknowledgement, which is right only across a recovery.

**Fix.** That exception no longer holds for an acknowledgement of the log's last epoch. The same run now lists ten such deltas.

**What stays.** After a later recovery, the audit still accepts them.

**Test.** `test_restoration_without_a_recovery_excuses_no_other_version` in `tests/evaluation/audit/test_checks.py`.
