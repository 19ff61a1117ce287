# A sortie's region was refused in a UTM mesh's coordinates

**Found by** an independent test of the inputs.

**Cause.** Unlike the other keys, the region was not moved by the mesh's `site_offset`, in the check or in the plan.

**Fix.** The plan has it in the map's coordinates, and the refusal names the box in the mesh's. A stored run is not checked again, so one with a region in the map's coordinates still opens.

**Test.** `tests/world/test_sortie_regions.py`, which failed before.

**A regression.** `tilemesh sortie` builds its world as a stored run's, so it then accepted a region without a tile, as it always had on a site without a model. A second test found that. The command now checks its new region itself.
