# A hall or corridor that is higher than wide was read on its side

**Found by** an independent test of the inputs. A hall of 20 x 8 x 12 m became 8 m high, with no warning.

**Cause.** Area, extent and room height all favour the shortest side, so they agreed on the wrong axis.

**Fix.** Once the unit is known, `check_inferred_axis` refuses a mesh whose other reading is a plausible hall, corridor, shaft, narrow house or row of aisles.

**Measured** on 336 seeded OBJ files: 12 kinds of building, two headings, y or z up, five units. The last three rows include the changes for inches and long buildings. The rules were adjusted on these files; no second seed was run.

| Code | Right | Refused | Wrong axis | Wrong unit |
|---|---|---|---|---|
| 9700f3f | 150 | 43 | 48 | 95 |
| Before | 101 | 175 | 38 | 22 |
| Every lone narrow space refused | 68 | 258 | 10 | 0 |
| **z-up tunnels kept, aisles refused** | 69 | 259 | 8 | 0 |

No file became wrong. The first attempt refused three z-up sites of the test suite that must load.

**Cost.** 32 fewer files load correctly without a key, among them all 11 narrow houses that did.

**Left.** A y-up corridor of 3 x 4 m is the same file as a z-up tunnel of 4 x 3 m, and a y-up hall of 14 x 23 m the same as a z-up one of 23 x 14 m. Both are read with z up. Doorways, which touch the floor, were not tried as a clue.

**Tests:** `tests/world/test_ambiguous_geometry.py`, `test_mesh_axes.py`, `test_input_regressions.py`.

## Doorways

Both cases are now refused, or [decided by a doorway](apartment-block-read-on-its-side.md). A bare z-up tunnel needs the key too.
