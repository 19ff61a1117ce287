# A long building was refused as a tunnel

Found by an independent test of the input changes, before their release. A two-storey garage of 16 x 70 m
needed `building.up_axis` unless its length was along x.

**Cause.** The test for a tube looked only at the ends' area and the extents.

**Fix.** A mesh is no tube if it has more layers along the suggested axis than two solid walls, and twice the
area of its long walls. Accepting any flat section was considered and dropped: a narrow corridor has one too.
So a long hall with one storey, or a few single-skin ones, may still need the key.

**Test.** `test_long_building_keeps_its_up_axis` in `tests/world/test_input_regressions.py`.

## The fix was undone

An independent test found that it caused a worse bug. Rows of racks passed for storeys, so a warehouse was silently read on its side.
Such inputs are refused again, and the test above is an expected failure. `tests/world/test_wrongly_inferred_up_axes.py` failed with the fix.

## A narrower fix

Racks pass for storeys only if the length is along x, where y and z exchange width and height. With the length along y or z,
the other reading is a shaft, so a mesh over 3.5 times as wide as its headroom is read. Of 28 seeded long buildings, 10 load
instead of 7 (17 with 9700f3f, which gave 10 a wrong unit), and none of [336 files](high-hall-read-on-its-side.md) became wrong.
The test passes. A y-up building along x is still refused, since a z-up warehouse has its shape.
