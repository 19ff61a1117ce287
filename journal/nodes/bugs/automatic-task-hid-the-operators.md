# An automatic task kept the operator's task from its scout

**Found by** a test of the tablet's freshness, after other changes had shifted its flight.

**How it showed.** The nearest scout was busy with a gap. It never got the priority region, and the tablet gave up on it after 22 s.

**Cause.** The operator's task took the scout, but the earlier task kept it too. Both were sent under one key in each round, so the later one replaced the operator's in the queue.

**Fix.** A task whose scout the operator's task has taken goes back to waiting.

**Cost.** None.

**Test.** `test_scout_that_gets_the_operators_task_is_no_longer_sent_its_earlier_one`, and `test_task_of_a_scout_without_frames_passes_to_one_that_observes`.
