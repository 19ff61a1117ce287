# An earlier release's run without its report is scored against other flights (open)

**Found by** an independent test of the operator's tools: a run of the first release read as usable at 30 s instead of 20, with exit code 0.

**Cause.** That release stored no flights, and planned others through some meshes. Only the stored report's count of reference points shows the difference.

**No fix was tried.** Refusing every such run would also refuse the sound ones, which must open whole.

**Test** (expected failure): `test_run_without_its_report_is_not_scored_against_other_flights`.
