# Levelling moved a recording out of its bounds

**Found by** an independent test of the input fixes. With poses tilted by 2 degrees, a room 80 m from their origin rose by 2.8 m, and `bounds` kept only its lowest 0.7 m. In UTM coordinates it rose by 17 km.

**Cause.** The world was rotated about the origin of the poses.

**Fix.** Unless the camera comes within sensor range of that origin, the pivot is its mean position. `site_offset` includes the difference, so exports still restore the poses' coordinates.

**Test:** `test_levelling_keeps_the_site_within_its_bounds` in `tests/world/recording/test_site_geometry.py`.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
