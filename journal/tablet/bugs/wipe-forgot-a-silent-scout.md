# A wiped tablet trusted the tiles around a silent scout

**Found by** an independent test of the tablet's warnings, on real processes.

**Cause.** The scout's last position was lost with the disk, and one scout that was heard on a floor vouched for all of it. An old disk
and a long outage are twins: the stored position may be far from where the scout fell silent.

**Fix.** At a restart, a scout is *unlocated* if the disk has no position of it, or if it was in contact when the statuses ended and they
ended over a silence timeout ago. Until each such scout is heard, only tiles that a scout has observed since the restart can be current.
The list is in the status, so a second restart keeps it.

**Options.** Relays could report the scouts that they last heard. That needs a table on each relay and a request that reaches all, and
fails when that relay is lost too.

**Cost.** The tablet cannot tell a destroyed scout from a silent one. After a wipe in a mission that has lost a scout, tiles stay stale
until they are seen again.

**Tests.** `tests/viewer/test_wipe_with_one_silent_scout.py`. Its three cases with a wipe failed before.
