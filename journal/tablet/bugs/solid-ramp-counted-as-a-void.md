# The solid under a ramp, and the inside of a parapet, counted as unexplored voids

**Found by** an independent test of the fix for [covered voids](covered-void-was-black.md), which caused it.

**How it showed.** Fully mapped floors had a false opening and were never Complete. A hall whose floor rises by 13% read 46 to 47% (3 flights, and one on
real processes), and a garage with a solid ramp 6 m wide read 71 to 74% (3 flights). In the sample parking garage, parapets 1 m thick were hatched and marked as openings.

**Cause.** `viewer/voids.py` took any 30 m² with 1.5 m of unknown height under a surface for a closed room, and any 12 m² that touch a free cell for an open void, however narrow.

**Fix.** Only the parts that are 1.5 m wide count towards either area. A ramp has the same area at every height, so the area of a region's
gently inclined low layers is subtracted from each of its high layers. A room beside a ramp, a steep lean-to and a slab that ends above the floor still count.

**Result.** The six stored flights have the shares that they had before the first fix. The sample garage's two lowest decks read 89 and 97% instead of 85 and 95%.
Of about 190 other stored flights, two change a share, and none changes Complete. A closed lean-to of 47% still reads 76%, and the first cases
(voids of 0.7 and 1.3 m, and the office) are still unknown and not Complete.

**Cost.** A void under 1.5 m wide is black again. So is a closed one under a slab that rises from the floor by less than about 25%, whose map equals that of a solid ramp.

**Still open.** An independent test of this fix simulated the rising hall with three seeds. Two were Complete, and one read 28% with a false opening: a single column
of its 176 m² of solid touched a free cell, which makes an open void. A minimum size of that contact would also hide a real void's narrow opening, and was not tried.

**Tests.** The last six in `tests/viewer/test_voids.py`, of which the last two are expected failures.
