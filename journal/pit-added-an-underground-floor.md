# A pit gave a mesh a floor in the earth

**Found by** an independent test of the inputs. A sump of 1 x 1 m, 3 m deep, put a floor and the entrance under a hall.

**Cause.** Anything over 2 m below the slab was taken for a storey without a slab.

**Fix.** Under walled rooms, a deep part of at most 2 m across is no storey. Several pits or piles far apart still pass for its columns, and need `floor_levels_m`.

**Test:** `test_deep_pit_or_pile_adds_no_floor` in `tests/world/test_seeded_buildings.py`.
