# HTTP clients saw versions fall after the tablet's wipe, and some answers named none

**Found by** independent tests of the clients and of the core under load. After a wipe or rollback, a client without `min_version`
got lower versions. `progress`, `changes` and a failed route named no version.

**Cause.** The node accepted only views from a confirmed index, but the server answered at once from whatever the disk held.

**Fix.** A tablet cannot tell an old disk from its last one, so after every restart it treats all tiles as unverified. Its
subscriptions say so, and the leader then counts every missing version as new geometry. A tile is verified by a view, or by a status
that does not name it. Until then map queries get 503. The page opts out, since it keeps its own minimum versions. The three answers
now have `tiles` and `versions`.

The page's test then showed that one pixel of a tile that was not rolled back had gone back, since a plan's pixels depend on adjacent
tiles. During a rollback, the page now keeps the pixels of every column without a newer version.

**Options.** A file of served versions is lost with the same disk. A session token protects only clients that send it.

**A silent shard.** A tablet that crashed after the swarm was destroyed, and one that was rolled back out of range, receive the same
messages: none. At first a shard that delivered nothing for 20 s was not awaited, so its versions could fall. Now the status lists the
unverified tiles, also across further restarts, and each query that needs one gets 503 without a deadline. The page, `tilemesh export`
and `accepts_rollback=true` still serve the only map. The deadline stays only for a disk whose last status is at most 1.5 s old at the
boot. A clock that was reset together with the disk can fake that, until the tablet hears the true time.

**The mission's end.** The guard was switched off once the mission had ended, so that the last answers would not be refused. A later
independent check on real processes saw a tile go from version 10 to 3 in those last seconds. The guard now lasts as long as the live server.

**Cost.** Programs wait after each restart: under 15 s in the test's swarm. While a shard is cut off or stalled, they get `status`,
routes and exports only with `accepts_rollback=true`.

**Tests.** `test_no_answer_has_a_lower_version_after_a_restart` and `test_progress_and_a_failed_route_name_their_versions` in
`tests/viewer/freshness/test_node_faults.py`; the last two of `tests/viewer/restart/test_unconfirmed_versions.py`; `test_no_version_goes_back_after_a_rollback_of_the_tablet` in `tests/viewer/page/test_live_swarm.py`.
