# A narrow tower was laid on its side

Found by an independent test of the inputs. A z-up house of 6 x 5 m with six storeys was read with y up and no
warning, also by the last release.

**Cause.** Area and extent both favoured the narrow horizontal axis, and the rooms were not measured.

**Fix.** If the mesh is longest along the other axis, is not flat and shows no stack of slabs, the rooms are measured.
It is refused with `building.up_axis` if they are lower along the other axis. That alone still misread the house, whose
rooms measure 2.8 m along y too. So a mesh over twice as long as its next side is also refused if the rooms do not
decide. The cost is that a long, narrow building with such rooms needs the key.

**Test.** `test_narrow_tower_needs_the_up_axis` in `tests/world/test_input_regressions.py`.
