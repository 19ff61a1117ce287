# `collect` called a run valid although a host had died

An independent test of the operator's tools killed one host of four at 20 s of 85. The run was valid, with no fault or note.

**Cause.** A node counted as missing only if it had no record at all.

**Fix.** `collect` lists as `outages` each restart, and each gap of over 5 s in a node's records, that no fault or violation
explains. One that lasts to the end makes the run invalid. A missing file in `results/` would be simpler, but nodes on the hardware
API write none, and a host that resumes after the end does. A death in the last 5 s is not noticed.

**Test.** `test_host_that_never_returned_makes_the_run_invalid`. The original case now says "replica-003, scout-007 stopped at 19 s
and never returned".
