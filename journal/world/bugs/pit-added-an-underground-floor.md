# A pit gave a mesh a floor in the earth

**Found by** an independent test of the inputs. A sump of 1 x 1 m, 3 m deep, put a floor and the entrance under a hall.

**Cause.** Anything over 2 m below the slab was taken for a storey without a slab.

**Fix.** Under walled rooms, a deep part of at most 2 m across is no storey.

Several piles or pits have the geometry of an open storey on columns that the mesh gives no slab. Taking them for piles would drop that storey, so walled rooms
with nothing but columns below are refused until `floor_levels_m` decides. None of 39 seeded buildings and the five sample meshes is refused for it.

**Tests:** `test_deep_pit_or_pile_adds_no_floor` and `test_piles_add_no_floor` in `tests/world/test_seeded_buildings.py`.
