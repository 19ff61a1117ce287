# A recording's tilted world gave a sloping floor

**Found by** an independent test of the inputs. With poses tilted by 5 degrees, a level hall had 8 m² free instead of 148, and no warning.

**Cause.** Only the world of a first camera was levelled, and the warning began at 6 degrees.

**Fix.** A world is levelled, with a warning, if its floor rises by 0.3 m, and both the camera and the walls that face along the slope lean with it. The hall has 149 m² free. With `up_axis` set it only gets the warning. The first fix [levelled real slopes](real-slope-was-levelled.md), and [moved the site](levelling-moved-the-site.md).

**Test:** `test_tilted_z_up_world_is_levelled` in `tests/world/recording/test_site_geometry.py`.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
