# The first mission after an upgrade showed the victims of the one before

**Found by** an independent test of the operator's tools.

**How it showed.** The hosts were copied back to the paths of a mission of the third release. `collect` accepted them, and the export had the
first site's victim.

**Cause.** The new tablet had written no `annotations.sqlite`, so the old one stayed, and its format names no owner. Only `node` refused it.
Likewise, the old telemetry of a node that this host no longer ran made `collect` take that node's launch disk for a flown one.

**Fix.** `collect`, `export`, `render` and `view` make the check of `node` on the markers. Each node has a stamp of its own in `telemetry/`, and
telemetry without one is refused. A stamp in the node's directory would not do, since a wipe removes it.

**Cost.** One empty file for each node.

**Test.** The tests `..._earlier_release` in `tests/evaluation/audit/test_directory_copies.py`, which failed before.
