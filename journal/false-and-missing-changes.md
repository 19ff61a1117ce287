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
