# A floor was Complete with a gap in its surface

**Found by** a review of the project's records. **Fixed.**

**How it showed.** With 1 m² of floor or ceiling missing inside occupied cells, the floor's button read Complete.

**Cause.** Complete depended only on unknown cells. One patch, even of the slab's other side, occupies a cell.

**Fix.** A floor is incomplete while a free cell's floor or ceiling is under half mapped, by the rule that already lowers the explored share. Cells beside a wall or an object are exempt, and so are the walls themselves. Complete is rarer than before.

**Test:** `test_gap_in_the_surface_of_occupied_cells_leaves_a_floor_incomplete`.
