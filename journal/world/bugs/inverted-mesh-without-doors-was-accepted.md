# A mesh without doorways was read upside down or on its side (narrowed)

**Found by** an independent test of the inputs.

**Cause.** Only doorways showed the sign of the up axis, or that it is x. Proportions show neither.

**Fix.** Without doorways, the area of level tops of 0.35 to 1.1 m with floor on three sides is measured with each of the six axes up. The mesh is refused, naming `up_axis`, if another axis has over three times that of the inferred one.

| Meshes of `tests/world/mesh_corpus.py` | Misread before | After |
|---|---|---|
| 260 upside down, seeds 500 to 509 and 700 to 709 | 50 | 32 |
| 130 with x up, seeds 700 to 709 | 4 | 4 |
| Generated buildings, upside down | 6 of 6 | 0 |

With x up, the rule catches 4 of the first 17 misread meshes from seed 600 on, from which its limit for walls was chosen.

**Cost.** This rule refuses none of 260 upright meshes, and the samples load as before. The sample garage, exported without its declared axis, now needs the key: its ceilings carry boxes of 2 x 1.2 x 0.4 m, and its floors are bare. A wrong guess took them for the heads of columns; a test for columns missed them and lost most furniture, so it was removed.

**Still open.** A bare mesh, one with only racks, and one whose file declares a wrong axis get no such check or no evidence. The sample house, garage and tunnel are still misread upside down.

**Tests:** `test_inverted_house_without_doors_needs_the_up_axis`, `test_furniture_shows_that_x_is_up` and the expected failure `test_inverted_house_without_doors_or_tables_needs_the_up_axis` in `tests/world/test_seeded_buildings.py`.
