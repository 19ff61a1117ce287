# A marker's height was on another floor than its own

**Found by** an independent check of incidents. **Fixed.**

**How it showed.** A marker on floor 1 at z = 0 was listed on floor 1, and exported at the height of the ground.

**Cause.** The API compared the position only with the grid.

**Fix.** A new or moved marker gets 400 unless its height is from 1.8 m under its floor's level up to the next level. The lowest and the highest floor are open at their outer ends. The page gives a tap outside that range to the floor of its height. A stored marker is unchanged, and can be edited where it is.

**Test:** `tests/viewer/markers/test_heights.py`.
