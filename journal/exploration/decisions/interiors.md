# Getting scouts into rooms

In an office whose box has a margin of terrain, scouts surveyed the open air and the roof: unknown
space counted the same everywhere, and most of it was outdoors. None of 20 runs in generated offices
and homes explored every floor. All figures are from `benchmarks/exploration.py`, which draws a new
building, at a new angle, for each seed. Tuning used seeds 1 to 8.

## Design

| Question | Answer | Tried and failed |
|---|---|---|
| What is outdoors? | Open air that connects to the outside of the box. Each sector has an indoor and an outdoor zone, joined by known doors | Treating a building as open-sided at the first wide opening: false triggers spread by gossip. Perimeter scouts took a garage door for the outdoors |
| When is a sector finished? | When no frontier remains, which probe rays decide | Counting unknown voxels beside free ones, which includes those behind a rotated wall. We first blamed doors at 45 degrees, wrongly: 0.8 m passes at 0, 25 and 45 degrees |
| Where next? | The frontier, with goals moved into the known footprint | Only frontiers, reviewed periodically: scouts herded from floor to floor |
| Which way? | The optimistic sector field, where walls are assumed to continue upward | Unknown faces four times as dear. Sharing the ways that others flew, in two versions: offices 131 s against 141 s and stairs 110 s against 114 s, which is within the noise |
| Small pockets? | A frontier of under 12 voxels is resolved | 50 voxels, which skips rooms. Discounting resolved pockets to a fifth |

## Result

The figures for held-out seeds are in [exploration-speed](exploration-speed.md#times-and-collisions-by-building). Offices still take
about twice the planned flight. A 4 m sector holds parts of several rooms, so the shared table cannot
say which door leads to the stairs, and each scout finds that out again. Open windows add
about 20 s. In one of eight winding corridors, the last lane stayed unseen: it shared its sectors with
the lane before, which were finished.
