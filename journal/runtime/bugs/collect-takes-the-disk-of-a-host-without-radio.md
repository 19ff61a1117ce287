# `collect` took the disks of a host that had no radio, because it started last

**Found by** an independent test of the operator's tools.

**How it showed.** A host lost power and was replaced. The old one later started again, and ran to the end. The collected tablet had
53 of 613 versions in one run and 20 of 179 views in another, and the report failed the no-loss check of a good mission.

**Cause.** Of several hosts that ran a node at once, `select_last_source` preferred the latest boot. The air gives the radio to the
host that joined first.

**Fix.** Of those hosts it takes the one whose telemetry counts the most received frames in the last 5 s. If the node was out of range
by then, it takes the one that received last, and only then the latest boot. The time of the last reception alone is not enough: the
other host could receive a frame just after the first has ended.

**Cost.** `collect` reads the telemetry of each candidate once more; this was not timed.

**Test.** `tests/runtime/hosts/test_collection_conflicts.py`.
