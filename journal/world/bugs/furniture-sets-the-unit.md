# Furniture set a mesh's unit

**Found by** an independent test of the inputs. With four shelf units, a 12 m house loaded 120 m long from millimetres, and 39.4 m from feet.

**Cause.** Faces were sampled by count, so the gap between shelves was measured as the headroom, and a board as the slab.

**Fix.** `RoomSurvey` weights each sample by its area. A slab is all the layers between two rooms. Feet are suspected from the upper quartile of the headroom, which racks do not lower. A [doorway](apartment-block-read-on-its-side.md) of 1.85 to 2.45 m confirms or refutes a unit. Without one, centimetres need outer walls of 14 units too, and high rooms in metres need walls of at most 3.5 slabs.

**Measured** with `tests/world/mesh_corpus.py`: 13 kinds of building, with y or z up, on seeds 200 to 207, which no rule had been adjusted to.

| Units | Code | True | Refused | Wrong unit | Wrong axis |
|---|---|---|---|---|---|
| Metric, 208 files | Before | 90 | 89 | 26 | 3 |
| | After | 148 | 60 | 0 | 0 |
| Feet and inches, 104 files | Before | 0 | 88 | 16 | 0 |
| | After | 0 | 103 | 1 | 0 |

The one wrong file had a niche of 2 feet that passed for a door of 2 m. A door no longer proves metres for several storeys over 6.5 units high; that file is refused, and the table was not measured again. On seeds 300 to 304, none of 195 files is wrong.

**Cost.** Inference takes about 1 s more. The samples load with the same bounds and no new key.

**Left.** A hall in inches without a door, whose slabs and walls are all over 0.35 m, is the same file as a room in centimetres.

**Tests:** `test_shelves_do_not_select_the_unit` in `tests/world/test_inferred_inputs.py`; `tests/world/test_seeded_buildings.py`, with an xfail for the hall.
