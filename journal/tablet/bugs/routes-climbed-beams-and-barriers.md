# Routes climbed narrow beams, seat backs and steps of 0.6 m

**Found by** an independent test of the map. Each passed as stairs.

| Case | Cause | Fix |
|---|---|---|
| A beam 0.7 m wide, at 27 degrees | Rough ground was exempt from the rule for bridges | It is exempt only within 0.5 m of wider ground |
| Seat backs of 0.8 m on tiers of 0.3 m | Their height counted from the upper tier | A line of obstacles also counts from the lowest neighbour |
| A rotated platform of 0.6 m | The model puts a pixel halfway up its edge | No node lies between level surfaces over 0.53 m apart |

**Wrong turns.** With no exemption, a notch in stairs closed the only way up in the tests' recorded mission. Without the line, a stray
patch on a tread cost a wide person 18 of 100 targets on one `field-demo` map.

**Result and cost.** The beam has no default route, no route crosses a seat back on two seeds, and 0 of 54 queries reach a platform
instead of 11. Four `field-demo` maps keep all their sampled routes. Open stairs of 1 m now need **Try bridges**.

**Tests:** `tests/viewer/navigation/test_low_obstacles.py`.
