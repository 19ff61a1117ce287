# The page exported and measured versions below those that it had shown

**Found by** an independent test of the page in Chromium.

**How it showed.** After the tablet's rollback, the page kept a collapse red, but its ROS download had 54 to 60 m² of it as free, and a
measurement into the hole gave a depth of 0.

**Cause.** The page sends `accepts_rollback` with every request, since it keeps its own minimum versions. Export and Measure did not use them.

**Fix.** Both refuse while a tile that they need is older than the page has seen. A tile of which a wiped tablet has no view is exported
as unknown, so it does not stop an export: a refusal would leave no printed plan if its shard were lost for good.

**Cost.** One more request before each live export.

**Tests.** Those of exports and measurements in `tests/viewer/page/test_tablet_rollback.py`, which failed before.
