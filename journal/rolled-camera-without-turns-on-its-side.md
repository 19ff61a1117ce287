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
