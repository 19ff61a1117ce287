# Ordinary houses were refused as ambiguous

**Found by** an independent test of the inputs. A z-up bungalow of 18 x 8 m was refused without `building.up_axis`; one of 15 x 8 m loaded.

**Cause.** Its proportions passed for a corridor on its side.

**Fix.** [Doorways](apartment-block-read-on-its-side.md), or a passage at floor level, now decide. On the seeds used for adjustment, 23 of 24 bungalows load instead of 10, and 16 of 24 narrow houses instead of 11.

**Left.** A narrow house without a doorway still needs the key, since a bungalow with partitions has its shape.

**Tests:** `test_bungalow_needs_no_up_axis` in `tests/world/test_inferred_inputs.py`; `test_door_decides_the_up_axis_and_the_unit`.
