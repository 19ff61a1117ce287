# Forgotten error radii and ages read as exact and fresh

**Found by** independent tests of the clients and of the page. After a scout's crash or the tablet's wipe, all 72 tiles of a drifted
map had the best accuracy. A tile whose view arrived late counted as observed on arrival.

**Cause.** The radius travelled from the scout to the tablet apart from its delta, and only the tablet stored radii and visits.

**Fix.** A delta has a section with its radius and whether its writer has found drift, and the tile's state keeps the maximum. Each
view of the feed carries that, and the time of the state's newest evidence, which the tablet limits to its own clock. A tile with no
known time has 0, which is the largest possible age, and Inspect says "Unknown".

**Options.** Calling a radius unknown unless all scouts had vouched for it needed no format change, but one destroyed scout would
have made the whole map unknown. Putting only proven drift into deltas would lose the early writes, which a scout reports
afterwards. So deltas carry the radius from the start, and all radii count once any scout has found drift. That also covers a scout
that lands undecided. The direct report stays, for drift that is found after the last write.

**What stays.** No radius shows until some scout has proven drift. Showing it earlier would warn of exact poses too, which are
undecided at first. The size of the radius is unchanged.

**Result.** In the first cases, 72 of 72 tiles keep their warning, and none is observed after the last flight. No drift warning
appeared in four `field-demo` missions with exact poses.

**Cost.** Four to six bytes for each view of the feed, and a section of up to two bytes in a delta with a radius. Drift that a delta
has stated cannot be withdrawn.

**Tests.** `test_radii_and_ages_outlast_the_scouts_and_the_tablets_disk` and
`test_backlog_keeps_its_tiles_untrusted_and_does_not_look_fresh` in `tests/viewer/freshness/test_node_faults.py`.
