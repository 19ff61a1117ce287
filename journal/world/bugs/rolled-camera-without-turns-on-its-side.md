# A rolled camera that never turns was mapped on its side

**Found by** the work on recordings' up axes, which left it open. A portrait camera on a straight walk made a wall the floor.

**Cause.** Only poses were used, and they equal those of an upright camera in another world frame.

**Fix.** The depth is a further clue. A recording is refused if another axis that the turns allow has opposite surfaces 2.1 to 4 m apart, and either the suggested axis does not or the other is z. The surfaces never select an axis.

**Measured** on 288 seeded TUM recordings: upright, portrait and downward cameras, four motions, in rooms, corridors, aisles and shafts, with z up, y up or the first camera's frame.

| Code | Right | Refused | Wrong |
|---|---|---|---|
| 9700f3f | 164 | 29 | 95 |
| Before | 124 | 96 | 68 |
| After | 115 | 137 | 36 |

**Cost.** None became wrong; nine fewer load correctly without `up_axis`.

**Left.** 25 portrait, 10 downward and one upright camera. A corridor 2.4 m wide has a room's height both ways. Refusing every straight walk would refuse ordinary upright recordings too.

**Test:** `test_rolled_camera_without_a_turn_needs_the_up_axis` in `tests/world/test_ambiguous_geometry.py`.

## Three clues

`Surroundings` now compares the suggested axis with each rival by the headroom, a floor within 2.3 m, and which coordinate the camera holds. A camera is also refused if it seems to look at the ceiling, or turns about an oblique axis.

**Measured** with `tests/world/recording/capture_corpus.py` on 540 recordings of seeds 200 to 202. One rule was adjusted after a first run on them, which had 30 wrong.

| Code | Right | Refused | Wrong |
|---|---|---|---|
| Before | 191 | 255 | 94 |
| After | 168 | 344 | 28 |

On seeds 300 to 302, right / refused / wrong went from 195 / 248 / 97 to 173 / 347 / 20, and none that was refused is wrong. A first run had one, a rolled camera that pans in an aisle; since then a turn about z never counts as pitch.

**Cost.** 23 fewer load without the key; upright cameras in z-up worlds went from 56 to 47 of 60. Two downward cameras in shafts that were refused are now wrong.

**Left.** 17 in shafts, 6 in aisles and 5 in corridors; none in a room or a hall. A camera that descends a shaft at a constant distance from one wall has the poses and the depth of a walk along a corridor.

**Tests:** `tests/world/test_ambiguous_geometry.py`; `tests/world/recording/test_site_geometry.py`, with an xfail for the shaft.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
