# Exploration

Where the drones fly.

## Decisions

| Entry | Decision |
|---|---|
| [exploration](decisions/exploration.md) | Fly only through voxels seen to be free, choose views by ray casting, and share 16 bits per sector |
| [interiors](decisions/interiors.md) | Tell indoors from outdoors, and explore the interior first |
| [cell-frontiers](decisions/cell-frontiers.md) | Among rooms, share a graph of 0.8 m cells, fly to its frontiers, and relay from corners |
| [thin-obstacles](decisions/thin-obstacles.md) | Keep the returns of bars and cables, and look ahead near them |
| [far-readings](decisions/far-readings.md) | Fly through a run of zeros only up to its nearer end, but do not look there again |
| [contact-search](decisions/contact-search.md) | Regain contact along the flown path, and land there as a relay |
| [region-tasks](decisions/region-tasks.md) | Let the tablet assign parts of a region to single scouts |
| [passages](decisions/passages.md) | Share boxes of free space through the slabs, and fly through them unseen |
| [climb](decisions/climb.md) | Follow rather than search, and share the way into a passage above a hanging slab |
| [sweep](decisions/sweep.md) | Cover open floors first, by swaths that scouts broadcast |
| [homing](decisions/homing.md) | Flood the operator's order as one value in the beacons, fly home as to any goal, and leave last if a relay |
| [resurvey](decisions/resurvey.md) | Let the tablet plan a tour for each scout of a later sortie, and trust none of its ways unseen |
| [exploration-speed](decisions/exploration-speed.md) | What bounds the time to explore, and how little gossip it needs |

## Bugs

| Entry | Bug |
|---|---|
| [bay-behind-a-wall](bugs/bay-behind-a-wall.md) | All scouts landed while a bay behind a wall was unmapped |
| [cut-off-outlasted-its-partition](bugs/cut-off-outlasted-its-partition.md) | "Cut off" outlasted a partition by more than 10 s |
| [door-search-ended-early](bugs/door-search-ended-early.md) | Nobody looked for the second flat's door |
| [drones-hit-bars-and-corners](bugs/drones-hit-bars-and-corners.md) | Exploring drones hit bars and furniture |
| [gap-tasks-spent-the-reserve](bugs/gap-tasks-spent-the-reserve.md) | Tasks to gaps in the map spent the battery for the flight home |
| [grounded-replicas-never-launched](bugs/grounded-replicas-never-launched.md) | Replicas that waited on the ground for their first waypoint never took off |
| [groups-apart-behind-a-marginal-link](bugs/groups-apart-behind-a-marginal-link.md) | Groups of relays that share only a marginal link to the tablet stay apart |
| [idle-after-outage](bugs/idle-after-outage.md) | After an outage, scouts stayed idle beside an unfinished map, and groups stayed cut off |
| [narrow-way-had-no-frontier](bugs/narrow-way-had-no-frontier.md) | Rooms behind narrow doors and stairs stayed unseen |
| [relay-climbed-on-without-an-uplink](bugs/relay-climbed-on-without-an-uplink.md) | A relay climbed on without an uplink until its sensor stopped |
| [replicas-hit-or-missed-a-floor](bugs/replicas-hit-or-missed-a-floor.md) | Replicas hit a slab, or landed below their floor |
| [replicas-stayed-at-the-entrance](bugs/replicas-stayed-at-the-entrance.md) | After a passing outage, replicas stayed at the entrance, and one floor held every copy |
| [restart-beside-a-wall](bugs/restart-beside-a-wall.md) | A scout that restarted in flight flew into surface beside it |
| [two-policies-alternated](bugs/two-policies-alternated.md) | Drones hovered at the edge of an open-sided garage |
