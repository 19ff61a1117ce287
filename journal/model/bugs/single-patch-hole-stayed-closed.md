# A new hole that contained only one whole patch stayed closed after a late read

**Found by** the project's own checks of its known limits, which had recorded it as an expected failure.

**How it showed.** A scout saw a new hole, and read its tile over 32 frames later. In 1 of 100 holes it retracted nothing.

**Cause.** A hole of 0.5 m that is offset by half a patch contains one whole patch. Hits on the rim confirmed the eight around it, and
the crossings needed two patches.

**Fix.** One patch suffices if two frames have also crossed the plane behind it. The scout must have samples of the floor on
its four sides, and none of the patch. Without that condition, standing slopes lost a patch in 2 of 32 cases, and rims of holes 4 patches.

**Result and cost.** That hole now opens. Another 160 random holes opened even before the fix. In 96 standing scenes (floors, slopes, edges,
holes, stairs, rubble, walls and posts), nothing was falsely retracted.

**Test.** `test_new_hole_around_a_single_patch_is_opened_after_its_frames_expire` in `tests/model/test_late_reads.py`.
