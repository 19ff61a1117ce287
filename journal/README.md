# Journal

Each area has two directories and an index of both.

- `decisions/` has one entry for each design decision: the problem, the options with their measurements, and the wrong guesses.
- `bugs/` has one entry for each kind of bug: who found it, how it showed, its cause, the fix with its cost, and its test.

An entry describes the commit that was measured, so its paths and figures may be outdated. The current figures are in
[docs/](../docs/performance.md).

[Open work](open-work.md) lists what is missed, untried or newly found.

| Area | Covers |
|---|---|
| [Model](model/README.md#decisions) | Tiles, sampling, merging, coding and appearance |
| [Localization](localization/README.md#decisions) | Drift correction and lost scouts |
| [Exploration](exploration/README.md#decisions) | Where the drones fly |
| [Network](network/README.md#decisions) | Links, medium access and routes |
| [Replication](replication/README.md#decisions) | Consensus, placement, storage and recovery |
| [Nodes](nodes/README.md#decisions) | Write schedules, the feed and air time |
| [Tablet](tablet/README.md#decisions) | Plans, routes, markers, the page and exports |
| [World](world/README.md#decisions) | Buildings, meshes, recordings and sensors |
| [Runtime](runtime/README.md#decisions) | Drivers, hosts, clocks and commands |
| [Measurement](measurement/README.md#decisions) | Scoring, audits, baselines and reports |
| [Testing](testing/README.md#decisions) | Fault searches, checkers and CI |
