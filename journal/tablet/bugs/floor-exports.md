# A floor's export held other floors

**Found by** an independent test of inputs and exports.

**How it showed.** With storeys of 2.6 m, floor 1's PLY was the whole house. A cellar of 1.9 m kept its ceiling in a GLB.

**Cause.** The export took whole layers of tiles, and cut ceilings at a fixed 2 m.

**Fix.** Each pair of faces belongs to the floor of the point 0.3 m in front of it, so the floors' exports partition the map. A cut
by height alone would split a noisy deck between two floors. A floor's GLB also omits whatever faces down.

**Cost.** A floor's export decodes the adjacent layers of tiles too.

**Test.** The last two tests of `tests/viewer/exports/test_limits.py`, which failed before.
