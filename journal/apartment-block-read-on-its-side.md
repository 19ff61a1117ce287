# An apartment block is read on its side

**Found by** an independent test of the inputs. A z-up block of six storeys and 20 x 12 m, with four long partitions, loads with y up.

**Cause.** The partitions pass for floor slabs.

**Open.** No fix was tried. Set `building.up_axis`.

**Tests:** `test_apartment_block_stays_upright` (xfail) in `tests/world/test_inferred_inputs.py`.
