# `report` scored an earlier release's run against other colours

**Found by** an independent test of the input fixes. A run's colour score fell from 39.7 to 5.4 dB.

**Cause.** Such a run is scored against its stored mesh with the file's textures, and colours of 0 to 255 are now read differently.

**Fix.** `report` refuses, and keeps the stored report, if the file's face colours differ from the stored ones.

A textured polygon that is now divided differently keeps its mean colour, so the faces' areas must agree too.

**Cost.** Such a run cannot be scored again.

**Tests.** The two `test_run_is_not_scored_against_*` in `tests/compatibility/test_released_mesh_run.py`, which fail without the fix.

## Scored again

If the colours of an OBJ differ, they are clipped at 1 as the earlier release did, and used if they then match (`test_earlier_run_keeps_its_clipped_vertex_colors`).

An independent test of the tools of the operator found that a mesh whose images were missing skipped both checks, so a colour score of 24.8 dB was replaced by 28.5. Such a run is now refused unless its stored colours are those of the file (`test_run_is_not_scored_without_the_colours_of_a_missing_file`).
