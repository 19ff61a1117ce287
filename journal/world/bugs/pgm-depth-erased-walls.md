# Invalid depth in a PGM erased walls

**Found by** an independent test of the inputs. The value 65535 was read as free space in a 16-bit PGM, and as no reading in a PNG.

**Cause.** Pillow widens a PGM to 32 bits, and the check looked at the size of the type.

**Fix.** The check applies to every integer image.

**Test:** `test_saturated_depth_is_no_reading` in `tests/world/recording/test_site_geometry.py`.
