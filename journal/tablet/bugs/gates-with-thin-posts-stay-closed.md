# An open gate between thin posts stays closed

**Found by** an independent test of the map, on real processes.

**How it showed.** Two of three gates of 1.2 m with posts of 40 mm gave `no_connection` at the mission's end. Those with posts of 50 mm
were open. Before [rails were continued](routes-crossed-gaps-in-a-rail.md), the same map had a route through each.

**Cause.** Not isolated in the flights. On an exact map, a gate without mapped posts is the same as a part of a rail that no ray has hit.

**Why it is open.** No fix was tried. Opening every such gap would again lead routes through true rails.

**Test.** `test_gate_whose_posts_are_not_mapped_stays_open` in `tests/viewer/navigation/test_split_levels.py`, an expected failure.

**Fixed** by [verified floor](../../model/decisions/verified-floor.md), since no rail is extended any more. The test is an ordinary one.
