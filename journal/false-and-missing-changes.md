# "Changed" was false under drift, missing for small holes, and forgotten in a wipe

**Found by** an independent test of the page, and by [earlier measurements](viewer-changes.md). It is only partly fixed.

**Small holes.** The limit of 2 m² was set against false areas of 1 to 1.5 m², which appeared while a floor was first mapped. An area of
1 m² now counts if it had been mapped for 20 s. Six `field-demo` missions with exact poses, sampled every 4 s up to 200 s, had no
false change. Narrower holes stay unannounced, since mapping frees single cells at every edge.

**Drift.** With `pose_drift_m = 0.08` on `field-demo` seed 27, false areas of 1 to 5 m² appeared at error radii of 0.5 to 1 m, and
some lasted. True collapses had 5 to 10 m², so ignoring areas within the radius would hide those too. They are still announced, and
page and PDF now say that uncertain positions can cause them.

**A wipe.** Changes derive from the tablet's history of views, which no replica holds. The page now keeps a change that vanishes
during a rollback or without a newer version, also through a reload. The API, the PDF and a new page still lose it. Deriving changes
from the observation times in a tile's state would fix that, and was not tried.

**Tests.** `test_hole_of_one_square_metre_in_stable_surface_is_a_change` in `tests/viewer/test_changes.py`, and
`test_change_stays_if_the_tablet_forgets_it_and_goes_if_the_map_closes_it` in `tests/viewer/test_warning_page.py`.

## Single cells, and a second collapse

One freed cell now counts if it was mapped for 20 s and lies amid a slab. Two of 52 static missions then announced 0.25 m² for about 25 s.
Under drift it gave many more, so it needs an error radius under 0.25 m. A hole that frees no whole cell, and debris, stay unannounced.

An area within the error radius now needs those 20 s too. That helps little: on seed 27, false areas of up to 4 m² remain.

An independent test of the page found a second collapse dated to the first, since an area had its median time. It now has the time of its
last 2 m².
