# Observation times instead of "current"

## The problem

A tile was green if its shard answered and no scout was known to hold evidence for it. That is an inference from silence, and each
[repair](tablet-freshness.md) added another one: boxes around backlogs, radii around silent scouts, flags in position reports. A collapse that no scout
had seen was "current" all the same. A priority region was done 4 s after the mark, and its holes appeared 10 s later.

## Decision

The tablet states only what it has been told: when a tile was observed, which newer versions its shard has, and which scouts are silent. Every
loss of state makes a tile look older, never newer.

A tile that is seen unchanged causes no delta, so the scout sends a *sighting* to the leader, once it has saved all that differs.
The leader sends the time with the version for which it holds.

## When is a tile observed?

`field-demo`, seed 1: 49.6 m² of floor 1 fall at 250 s, and the whole floor is then marked as Priority. One run each.

| Rule | Fallen floor that is still drawn in tiles that count as seen | Tiles that count |
|---|---|---|
| 70% of the tile's 2 m quadrants have any new cell | Up to 27 m² | All 36 after 36 s, with 7 m² wrong |
| **85% of the mapped surface in each half, in 1 m blocks** | Up to 4.6 m² | None for 16 s, and 35 after 64 s |

A view of the ceiling refreshed the floor below it, hence the halves. All of the surface would never be reached, since some of it is hidden from
every path. So "as observed at T" leaves up to 15% of a tile older than T, and a tile with much hidden surface may never count.

## Rejected

- **The time of the newest evidence.** One ray through a door would refresh a room.
- **A cut-off rule without state.** Positions that a relay carried out of a partition ended the warning while the floor was still cut off.

## The other 15%

A time that holds for most of a tile is false for floor that has fallen in the rest. Now each time comes with the floor for which it does not hold. A sighting names the cells whose middle had a return
from above, at a distance from their sides that grows with the range; with a fixed 0.1 m, the rim of a hole refreshed 5 of its 16 cells. The leader sends the older squares in two sets with a time each.
Until a tile's first sighting, its views carry only the time of its oldest floor, so the growing map pays nothing.

| Tried | Why not |
|---|---|
| The oldest cell's time for the tile | Floor under a car is never seen again, so no priority region would end |
| A time for each square | 100 kB in each status of `field` |
| One set, and the tile's time lowered until it fits | Tiles looked 10 to 20 s older than they were, and two tests of sightings failed |
| Keeping the newest time of any version | A backlog can add floor that is older. The leader's latest word now stands, so a new leader makes tiles look older |

Three collapses on a floor of 20 x 12 m, 3 to 9 m² each, checked every 2 s: no fallen pixel was drawn in a square that counted as seen, and in one run two were in a tile that did.
87 to 91% of the squares counted after 76 s. What remains: walls and ceilings still hold for 85%, and a hole that leaves the middle of each square it touches can be missed.
