# A scout that ended lost withheld its whole backlog, and the run did not say so

**Found by** a review of [the fix that lets such a scout drain](lost-scout-never-drains.md).

**Cause.** A lost scout suspended or shed every tile whose write was due, also those that it had left long before the error. The
report counted the samples as `buffered`, like any small remainder.

**Fix.** Tiles last seen 20 s before a wrong motion are written while the scout is lost. A shift of the pose already kept them.
The report has `lost_scouts`, and the summary says that the tablet lacks their samples.

**Not chosen.** Splitting a tile by its patches' times: a patch averages all its samples, and thin returns have no time. Never
draining: no frame can end that state, so the run would only reach its timeout.

**What stays.** Tiles of the last 20 s are in doubt. So are all tiles of a scout that is lost through conflicts with the map, since
those do not date the error. Scouts that are not lost behave as before.

**Tests.** `tests/nodes/scout/test_landing.py`. Both cases of the backlog failed before.
