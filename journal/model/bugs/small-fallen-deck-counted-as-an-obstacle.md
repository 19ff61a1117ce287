# After a recovery, a small deck that had fallen counted as an obstacle, and covered its drop

**Found by** an independent test of [the rule for tall rubble](merged-view-and-backlog-lose-rubble.md), with the model alone.

**How it showed.** A merged view had a deck of 2.4 x 2.4 m, and a newer backlog had seen that it was gone. All of the deck stayed, in a
shaft and on a column. Before that rule, none of it did.

**Cause.** Floor that ended within its tile counted as the top of a block if any wall was near it, two cells lower. The walls of a
shaft and a column are there too.

**Fix.** A block needs sides in two directions. A side is at the rim of the floor, faces away from it, and does not continue above it.

**Result and cost.** Under 0.1 m² stays in the shaft, in both orders and with either source, and on the column if the view had the deck.
The tops of 16 random blocks are kept in all 64 combinations, as before. A block of which only one side was seen keeps only that side.

**What stays.** A deck within 1 m of the floor below that does not span its tile is still kept, since low rubble often has no mapped
sides. No fix was tried. If the backlog has the deck on the column, a cap of 0.8 x 0.8 m stays on that column, as it did before the rule
for tall rubble. The fallen roof of a small hut would count as a block's top.

**Tests.** `tests/model/test_restored_views.py`, of which 12 cases failed before. 
The rule was later [replaced](../decisions/undated-views.md), which also fixed the low deck.
