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
