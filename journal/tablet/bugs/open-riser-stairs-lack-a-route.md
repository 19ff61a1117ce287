# Stairs with open risers often get no route (open)

**Found by** an independent test of the map, on real processes.

**How it showed.** Five flights, 1.3 m wide with treads of 280 x 50 mm, all gave `no_connection`; in simulations, three or four did.
With closed risers, all had a route.

**Cause.** The route graphs of three refused flights lack a floor in scattered pixels and in whole rows across the flight. Nearly all
are missing in `find_surfaces` already, so the rules on barriers and steps do not remove them. Exact box maps of these stairs get a
route, which points to the model's thin treads; the cause there is not isolated.

**Why it is open.** Bridging each single pixel that has a tread's mapped front between a lower and a higher one was tried: 5 of 24 flights had a
route instead of 3, and 23 of 24 solid ones instead of 22. Twelve flights with two or three missing treads stayed closed. In the examined rest, gaps are two
pixels long, or the lowest treads merge with the ground into a step of over 0.45 m. That gain did not justify routes over more unmapped surface. Wider bridging in `_bridge_cracks` was rejected, since it could also cross treads that have fallen out.

**Test.** `test_stairs_with_open_risers_have_a_route` in `tests/viewer/navigation/test_split_levels.py`, an expected failure.
