# Routes crossed overhung holes and unseen treads without a warning

**Found by** the comparison with true meshes. Of the six covered holes that were examined in 48 buildings, five had one open pixel.

**Cause.** Routes bridge a single pixel without surface, since rays miss such pixels of solid floor, and whole treads. A bridged
pixel then counted as mapped.

**Fix.** A lone gap may hide a hole if a wall beside it reaches 0.06 m below the floor, or if two of its neighbours were not seen from
above. It gets an unknown rim, and routes avoid it or warn. So do routes at two adjacent bridged pixels. A sunken patch within an
unknown rim is unknown too.

**Result and cost.** On those buildings, walkable pixels over a drop fell from 46 to 18, and all walkable pixels by under 1%.

**Tried, and open.** A wholly covered hole leaves only wall patches under the floor, and solid floor has those too:

| Patches in 3 x 3 pixels | Found, of 36 pixels over a drop | Sound pixels, of 576,864 | Of 91,722 on `field-demo` |
|---|---|---|---|
| One, 0.06 m deep | 26 | 40,087 | 22,671 |
| Two, 0.15 m | 10 | 7,354 | 6,313 |
| Three, 0.25 m | 2 | 1,486 | 1,218 |
| One, 0.06 m, beside a gap | 16 | 1,209 | 434 |

Only the last was built. The one wholly covered hole had been written from 5 m away, before any ray had entered it.

A hole in 40 later buildings had one open pixel, and the slab's underside in the next. 22 routes passed it without a warning. One neighbour
that was not seen from above now suffices, which leaves none, and adds two false warnings to 4,496 routes.

**Tests:** `tests/viewer/navigation/test_drops.py`, which keeps the expected failure, and `test_route_over_an_unseen_tread_is_refused_or_flagged`.

**Superseded** by [verified floor](../../model/decisions/verified-floor.md). `may_hide_hole` is deleted, and such a route is unverified there.
