# The PDF and the PLY gave wrong site coordinates

**Found by** an independent test of the exported files. For a recording in a north-east-down frame, the sheet's rule put a victim at
y = -500,196 instead of 500,196.

**Cause.** Both writers read `site_offset` and not `site_rotation`. A rotated site without an offset had no rule at all.

**Fix.** The sheet prints each site coordinate as a formula of x, y and z, from the function that the LAS uses. A rotation vector would be of no use on paper.
The PLY's comments now come from the metadata of the other formats.

**Cost.** Three lines on each sheet of a rotated site.

**Test.** `test_pdf_and_ply_give_the_coordinates_of_a_rotated_site` in `tests/viewer/exports/test_disclosures.py`.
