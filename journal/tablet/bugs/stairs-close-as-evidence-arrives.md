# A stretcher's way up intact stairs closes as evidence arrives

**Found by** an independent test of the page. **Partly fixed.**

**How it shows.** In `field-demo`, a body of 1 m loses its route up a stairwell for a while, or never has one. A flight is six pixels wide and the body needs four, so one or two bad pixels close it.
Scouts see the second flight from below, and its floor is inferred from the underside.

**Causes that are fixed,** all in the tablet:

1. **The cell on a tread turns from occupied to unknown.** A coarse patch of the next tread reaches into it and occupies it. Scouts write no free space for a known cell, so it is unknown once the patch is refined.
   On and beside stairs, a floor now counts under one unknown cell whose top is at most 1 m above it. On level floor, it does not.
2. **An underside lies just inside the free cell below the flight.** The planner took it for another surface.
3. **A crack in a slab that was seen from below counted as a drop,** since only neighbours with a top made it a crack.
4. **Gaps were bridged only amid a flight, and one pixel long.** Now also at its ends, and up to 2 x 2 pixels. The search for neighbours had also taken the storey below for the floor of a missing pixel.

**Result.** Each sample is one storey of one stairwell, every 5 s from 55 to 200 s, replayed from the same stored views.

| Seeds of `field-demo` | Samples | Open for 1 m, before and after | Times with a way to floor 2 by stairs | Open, then closed |
|---|---|---|---|---|
| Nine that were examined: 1 to 3, 21 to 23, 31 to 33 | 1,080 | 395, 591 | 95, 150 of 270 | 5, 5 |
| Two new ones: 101, 103 | 240 | 44, 101 | 5, 34 of 60 | 0, 3 |

So stairs are open far more often, but close no less often. On eight buildings with hazards (`benchmarks.map_safety`, seeds 8200 to 8207), refused routes fell from 22 to 11 of 240. No count of unsafe answers or of red floor changed.
Unverified routes beside a drop without a warning rose from 13 to 19: six routes that had been refused pass one spot that other routes had passed before.
A planner takes about 60 instead of 43 ms of CPU on `field-demo`.

**What remains** is evidence that a route must respect, or its absence:

- Three or more pixels in a row have no surface at the joint of a flight and a landing, and the ground under them is mapped. A tread that has fallen out looks the same.
- A scout gives `DROP` to a pixel of the top tread (three seeds). Exact stairs in a component test did not reproduce it; not traced.
- A stray patch above a tread, or a half landing that no scout has seen.

The last needs scouts to see each landing from above.

**Tried, with no gain.** Accepting an unknown cell only if its top is within a step of the floor, or only on a top that was seen: 190 of 360 samples either way, against 220.
Requiring the covered floor to be near stairs costs 6 of 720, and is kept so that no route crosses unknown cells on level floor.

**Tests:** `tests/viewer/navigation/test_stairs.py`. `test_stretcher_passes_stairs_of_which_a_patch_is_unseen` is still an expected failure.
