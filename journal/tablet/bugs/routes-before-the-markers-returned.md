# A wiped tablet routed through saved hazards until its markers were back

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** With 400 markers, the tiles were back 22 s before a hazard. Routes passed over it with no warning.

**Cause.** The wait after a restart covered only the shards.

**Fix.** It now also lasts until 10 s after the first replica is in reach, since holders announce themselves every 5 s, and until each
announced holder has been read. A holder that delivers no new page for 20 s is not awaited. The page, which does not wait, says on
its banner and on each route that hazards may be missing.

**Options.** Asking three replicas at once would end the wait sooner where there are no markers, but they need not be the holders.

**Cost.** After any restart, programs wait at least 10 s.

**Test.** `test_wiped_tablet_gives_no_route_before_its_markers_are_back` in `tests/viewer/markers/test_copies.py`, which failed before.
