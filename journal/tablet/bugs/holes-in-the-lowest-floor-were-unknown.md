# No hole in a mesh's lowest floor was red

**Found by** an independent test of the exports.

**How it showed.** Holes of up to 2 x 2 m with nothing modelled below them were unknown on the plan and in the ROS map, like unseen floor.

**Cause.** The grid ends 0.25 m under that floor. A drop needed a whole free cell or 0.3 m of wall below the floor, and neither fits.

**Fix.** For a floor in the grid's lowest layer, a gap is a hole if a slab's edge is mapped along 60% of its border, or along 25% if its
cells are free. The grid is unchanged, so stored runs gain too.

**Tried.** Accepting one shallow wall beside a gap, in `classify_drop`, found most holes. It also turned unseen floor red beside each stray
patch: about 750 more pixels on the final maps below, and 1,100 at 20 s.

The first version also turned all unseen outdoors red around three houses, whose outer wall reaches the grid's bottom. A gap at a side of the
grid is no hole, and a wall that rises above the floor is no slab's edge.

**Result and cost.** All twelve holes of 0.6 to 2 m in three flights are wholly red at the end, and eleven at 20 s; none was before. In 29 halls, sound floor that is red
rose from 332 to 375 pixels of about 80,000 at the end, and from 343 to 504 at 20 s.

A grid that ends exactly at the floor's level has no room for the slab's edge, and such holes stay unknown.

**Open.** An independent test found 2 m² of sound floor red, where stray upright patches lay in an unseen gap. Ignoring walls beside a patch that rises
0.1 m above the floor lowered such pixels from 37 to 5 on 26 final maps. But of 48 true holes it left 45 red instead of 47, and 39 instead of 43 at 22 s, so it was
not kept. `test_unseen_floor_with_stray_upright_patches_is_not_red` is an expected failure.

**Test.** `test_hole_in_a_floor_at_the_bottom_of_the_grid_is_red` in `tests/viewer/navigation/test_drops.py`.
