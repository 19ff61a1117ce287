# Furniture sets a mesh's unit

**Found by** an independent test of the inputs. With four shelf units, a 12 m house loads 120 m long from millimetres, and 39.4 m from feet.

**Cause.** The gap between shelves is measured as the headroom, which selects the unit.

**Open.** No fix was tried. Set `building.scale`.

**Tests:** `test_shelves_do_not_select_the_unit` (xfail) in `tests/world/test_inferred_inputs.py`.
