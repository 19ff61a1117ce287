# Ordinary houses are refused as ambiguous

**Found by** an independent test of the inputs. A z-up bungalow of 18 x 8 m is refused without `building.up_axis`; one of 15 x 8 m loads.

**Cause.** Its proportions pass for a corridor on its side.

**Open.** No fix was tried. A looser rule risks turning a real corridor silently.

**Tests:** `test_bungalow_needs_no_up_axis` (xfail) in `tests/world/test_inferred_inputs.py`.
