# CI in 12 minutes instead of 19

A profile of each test's CPU time, with its child processes, gave 166 CPU minutes for 4,913 tests. Shared fixtures were under a tenth of that, so building them once
under a lock, which a review had proposed, was not worth it. The time came from using half of the cores, from serial steps, and from the tail.

| Change | Reason |
|---|---|
| 32 workers instead of 16, each with at most two processes for its missions | The suite passed at a load of 60, so the tests of real processes need no group of their own |
| Lint, types, the lowest versions and the current SQLite run beside pytest | They took about three minutes in sequence |
| Kernels are compiled before pytest | Every worker compiled them at once |
| Each worker starts with the fault searches and missions | Work stealing goes by the count of tests, so the 69 longest were taken last. In the profile, the last 1% of the tests took over three minutes |

The changes were not timed one by one. Together, a clean clone took 12 min 10 s on 32 cores for 5,592 tests and 267 CPU minutes, with other jobs on the host
for part of that time. The suite has grown, mostly by flown tests of verification and poses.

**What to watch.** A test that a search finds a planted bug runs seeds until one catches it. A change of timing can move that seed, and one such test then took 16 minutes
on a loaded host. The registers' search caught "restarted holders vote" on 6% of its seeds, and then missed it on all 20 of CI. It now has a fault that is aimed at
quorum intersection, and catches it on 40%. That is better than choosing another seed.
