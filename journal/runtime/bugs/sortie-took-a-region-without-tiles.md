# `sortie` took a region without a tile

**Found by** an independent test of sorties on a site.

**How it showed.** On a mesh in UTM, a region in the page's coordinates was committed, and its scouts had nothing to survey. The same command warned of an unreadable disk for each replica of the first launch.

**Cause.** Only the planning of flights checks a region, and a stored mesh or a site plans none. The warnings were for the unused disks in the tablet's copy of the plan.

**Fix.** The command refuses a region outside the search box, and skips the disks of the planned launch on the hardware API.

**Cost.** None.

**Test.** `tests/cli/test_sortie_handover.py`.
