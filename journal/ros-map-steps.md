# The ROS map showed obstacles, trenches and stairs as free

**Found by** independent tests of the exports and of the map. 99% of a beam and of a trench of 0.25 m were free, as were
stairs under a low ceiling.

**Cause.** The export copied the plan's classes, which are for a person: anything within 0.3 m of the level is floor, and
low headroom hides a slope.

**Fix.** A free pixel is near the floor's level, the ground varies by at most 0.1 m in the 3 x 3 pixels around it, and such
pixels connect it to the floor's median height. The last rule removes a trench's flat bottom.

**Tried.** A limit between adjacent pixels left 51 steps between free pixels in 16 buildings, and the window 5. The model
rounds a kerb of 0.2 m to 0.02, 0.08 and 0.15 m.

**Cost.** 0.2% of the flat pixels are occupied on a final map. The beam, the trench and the stairs have no free pixel.
[Single rounded corners](map-against-true-mesh.md) remain.

**Test:** `tests/viewer/test_occupancy_maps.py`.

## The remainder

The examined kerbs rose into unknown ground, which hid half of their height. Raised ground beside unknown ground now allows 0.05 m. A lower limit for
all ground there blocked another tenth of an early map. In 48 buildings, 56 steps between free pixels became 20. A kerb that is rounded to a
gentle slope remains, with an expected failure.
