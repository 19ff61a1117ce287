# A scout whose odometry restarted at the launch position wrote from a pose 5 to 8 m off

**Found by** an independent test with a record of clients' requests, on the hardware API, in 3 of 4 seeds.

**Cause.** A regression. [A scout that boots at the entrance](late-start-counted-as-a-restart.md) skipped the 15 s in which the map may
contradict its pose. But it knows its position only from the odometry, and odometry that has lost power starts at its origin.

**Fix.** The scout skips the wait only once it has read the entrance's tile as blank. A swarm maps that tile first.

**Not chosen.** Asking the tablet whether it has ever heard the scout elsewhere: a wiped tablet does not know, and it needs a new field.

**Cost.** A scout that starts late at a mapped entrance waits for mapped walls, or 15 s. Seeds 1 and 4 of the first case now get no delta acknowledged.

**Test.** `test_scout_at_a_mapped_entrance_is_not_verified_by_its_first_read` in `tests/nodes/scout/test_launch.py`, which failed before.
