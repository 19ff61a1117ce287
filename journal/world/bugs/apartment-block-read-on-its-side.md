# An apartment block was read on its side

**Found by** an independent test of the inputs. A z-up block of six storeys and 20 x 12 m, with four long partitions, loaded with y up. So did high halls, y-up corridors and short shafts.

**Cause.** Only proportions were used. Partitions pass for slabs, and some shapes were accepted although both readings are plausible.

**Fix.** `openings.py` finds rectangular openings that are flush with a floor. One of a door's size, with a wall from its lintel to the ceiling, votes for one of six axes. Doors decide between y and z unless the other axis gives lower storeys, and a vote for any other axis is a refusal. Without doors, a mesh is refused if the other reading has storeys too, or if a lone space is not flat and has neither a passage nor a gable.

**Wrong guesses.** The first version took gaps in shelves for doors, and a door overruled rooms that were 20% lower: 3 of 468 files were wrong. Its test for oblique walls refused a roofless flat.

**Measured:** see [the table](furniture-sets-the-unit.md). On the seeds used for adjustment, wrong axes went from 12 of 312 to none. Of 104 new files with x up or upside down, 59 were wrong before and 13 after.

**Cost.** A bare box that is under 2.5 times as wide as high, or a hall under 3 times, needs `up_axis` even with z up. Four tests of other features had such boxes. A block without doorways needs it too.

**Left.** A mesh without doorways that is upside down, or a warehouse with x up, is misread. A corner window of about 2 x 1 m can pass for a door.

**Tests:** `test_apartment_block_stays_upright` in `tests/world/test_inferred_inputs.py`; `test_ambiguous_geometry.py`; `test_seeded_buildings.py`, with an xfail for the inverted house.
