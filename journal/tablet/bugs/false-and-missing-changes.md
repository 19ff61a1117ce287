# "Changed" was false under drift, missing for small holes, and forgotten in a wipe

**Found by** an independent test of the page, and by [earlier measurements](../decisions/viewer-changes.md). It is only partly fixed.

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
`test_change_stays_if_the_tablet_forgets_it_and_goes_if_the_map_closes_it` in `tests/viewer/page/test_warnings.py`.

## Single cells, and a second collapse

One freed cell now counts if it was mapped for 20 s and lies amid a slab. Two of 52 static missions then announced 0.25 m² for about 25 s.
Under drift it gave many more, so it needs an error radius under 0.25 m. A hole that frees no whole cell, and debris, stay unannounced.

An area within the error radius now needs those 20 s too. That helps little: on seed 27, false areas of up to 4 m² remain.

An independent test of the page found a second collapse dated to the first, since an area had its median time. It now has the time of its
last 2 m².

## Copies, debris, and another attempt at drift

**A wipe.** The tablet node now runs the same search, around one tile in each tick, and keeps the cells of each change on the markers'
holders, in one record for each tile. The viewer adds those cells to its history, and applies its rules again, so a change that the map
has closed does not return. Observation times in a tile's state cannot tell retracted slab from retracted noise. The cost is the
holders' three small messages every 5 s, from the first change on. A collapse that first arrives after the wipe has no earlier map to differ from.

**Debris.** A cell counts if it was free for 20 s before it became occupied. With exact poses, 12 missions without a collapse, of generated
buildings, meshes and a recording, had false areas of up to 9 columns, the largest 1.5 m or more above the floor. With a drift of 0.08 m they had up
to 86. So debris needs 2 m², at most 1.8 m above the floor's level, and an error radius under half a cell. Those 13 missions then have none.
The collapse of `demo` seed 31 gives two areas of about 4.5 m², under two of its three holes, 8 and 16 s after it.

**Drift (failed).** Ignoring a freed cell if newer surface lies above or below it within the error radius passes the expected failure. It
removed none of the five false areas in the first 208 s of `field-demo` seed 27, and would hide a slab that has dropped by that much. It was not kept.

**Tests.** The last two of `tests/viewer/test_changes.py`, `test_new_debris_is_a_change` there, and `test_changes_outlast_the_tablets_disk`
in `tests/viewer/freshness/test_node_faults.py`.

## The border of the tablet's search

`incident-demo` scored 2.25 m² of false change in its first sortie: one cell and its rim. The underside of an intact slab had been free for 8 s. The tablet node searches the 27 tiles around a changed one,
and that cell lay in the top layer of those, so the slab's upper face was missing, and it passed for a hole. The page, which searches the whole grid, applies its rules again to such cells.
An area now counts only if it reaches the central tile. Replaying that run's views gives no false change. An earlier run's 6.75 m² is exactly three such cells, but its views were not kept.

A later run showed the same at the grid's own border: a cell of the ground was free for 31 s, and the space below the grid counted as free too. It now counts as unknown.
Why a scout frees a single cell of an intact slab for a while is not traced.

On four seeds that no rule was tuned on (11, 31, 41 and 42), a second sortie after the collapse had a `change_recall` of 0.99 to 1.0, and 0 to 1 m² of false change. The last two ran with this fix.

**Test.** `test_backup_takes_no_face_at_the_border_of_its_search_for_a_hole` in `tests/viewer/test_changes.py`.

## The first list after a restart

The page derives changes from every stored view, and a tablet restarts for each sortie. After ten sorties of `incident-demo`, with 14,500 views, the first `GET /api/changes` took 63 s on a loaded host.
Most of that decoded textures, which no rule reads. Decoding only the geometry takes 26 s. It still grows with the incident. Untried: storing each tile's history at the end of a sortie.
