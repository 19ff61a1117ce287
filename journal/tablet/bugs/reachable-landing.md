# A floor was reachable although no route led onto it

**Found by** an independent test of the map. The stairs stood, the floor at their head had fallen, and the button said "Has route".

**Cause.** One reachable node at the floor's level sufficed. So did the ground outside a blocked door.

**Fix.** Routes must reach 20 m², or half, of the level ground inside the building. A share alone would deny a route to a
large floor that a collapse has divided.

**Cost.** A room under 20 m² in a larger, closed floor reads "No route", although a tap in it finds one. All nine floors of
three `field-demo` maps keep their route.

**Tests:** `test_floor_is_not_reachable_if_the_stairs_end_on_a_landing` and the next in `tests/viewer/navigation/test_routing.py`.
