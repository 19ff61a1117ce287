# The fault search caught a planted vote during recovery only at its 21st seed

**Found by** the durations of the test run, whose slowest test it was.

**Cause.** The plant elects a leader with an old log in many cases. But its followers know that the missing entries are committed, so they archive
and restore them, and the audit accepts a restored delta.

**Fix.** A scripted case delays the followers' applies, rolls the leader back by 4 s, and restarts the followers, which then cannot know of those
commits. With the plant, eight of eight seeds and times broke promise 2, in under 10 s each. Without it, the case passes.

**Review.** The scripted case first replaced the random ones, which were slow but not wrong. They are back beside it, and now catch the plant at
their second seed. [The audit](../../measurement/bugs/audit-excused-a-reused-version.md) no longer accepts every restored delta.

**Tests.** `test_planted_vote_while_recovering_is_caught` and its control in `tests/faults/test_search.py`.
