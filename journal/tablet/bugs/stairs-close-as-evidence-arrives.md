# A stretcher's way up intact stairs closes as evidence arrives

**Found by** an independent test of the page. **Open.**

**How it shows.** In four runs of `field-demo`, sampled at ten times from 60 s on, a body of 1 m lost its route to floor 2 in two: from 100 to 160 s on seed 1, and from 100 to 115 s on seed 21.
A person kept a route in all four.

**Cause.** A flight is six pixels wide, and the body needs four. Scouts see the second flight from below, so its floor is inferred from the underside. Later patches replace that inference in
single pixels: the first tread after the landing has no surface, an unknown cell above its underside, or a riser that looks like the side of a drop. Two such pixels in a row close the flight.

**Tried, without effect on any of the 40 samples' reachable floors.** Bridging a tread between two level neighbours at the foot of a flight, and accepting an underside that lies in a free cell.
What remains are pixels with an unknown cell or a drop, which a route must not take for floor. So the fix is in the flight: scouts have to see each tread from above.

**Test:** `test_stretcher_passes_stairs_of_which_a_patch_is_unseen`, an expected failure.
