# Journal

One entry per design decision: the problem, the options with their measurements, the wrong guesses
and the bugs. An entry's figures describe the commit that was measured. The current ones are in
[docs/](../docs/performance.md).

| Area | Entry | Decision |
|---|---|---|
| Measurement | [baseline](baseline.md) | Speed is measured against the commit `baseline`, which fixes the flights, the limits and the scoring |
| | [alternatives](alternatives.md) | Compare with tuned voxel streaming and whole-model averaging, on the same flights and radios |
| | [scoring](scoring.md) | Score with exact point-to-triangle distances, incrementally and during the flight |
| | [harder-physics](harder-physics.md) | Pose drift and a flight-time limit are switches, off by default |
| | [shared-channel](shared-channel.md) | Model transceivers as discrete events, in a process that drives the nodes' time |
| | [harness-audit](harness-audit.md) | Count what is missing in every figure, and give nodes only estimated poses |
| | [failure-causes](failure-causes.md) | Name the cause of a late map by ordered rules, not by the busiest resource |
| | [release-figures](release-figures.md) | The measurements of release 0.1.0, as a reference |
| | [component-figures](component-figures.md) | Earlier measurements of the planner, the model, meshes, a recording and hot tiles |
| Model | [scene-model](scene-model.md) | Keep one distance per facing direction, since a single signed field loses thin surfaces |
| | [pose-correction](pose-correction.md) | Correct drift with a Kalman filter over unbounded walls and slabs, once drift is shown |
| | [bends-and-slopes](bends-and-slopes.md) | Use a wall only once it has proved straight, and check each frame against the last seconds |
| | [straight-walls-and-lost-scouts](straight-walls-and-lost-scouts.md) | Mix in a filter with exactly straight walls, and give a lost scout no timeout |
| | [small-turns](small-turns.md) | Notice a small turn from the azimuths of walls that two frames both see |
| | [appearance](appearance.md) | Train as many features as texels, and send only blocks that pay for their bits |
| | [appearance-redesign](appearance-redesign.md) | Keep colour samples in 3D; send markings first, and the rest once the map stops growing |
| | [unlearning](unlearning.md) | Count rays against surface on the scout, and send only the retractions |
| | [evidence-age](evidence-age.md) | Order evidence by its observation time, not by its arrival |
| | [decoder](decoder.md) | Run the MLP only where a surface is extracted, to undo quantization and noise |
| | [codecs](codecs.md) | Code views and deltas with a range coder and a learned context network |
| | [merge-rule](merge-rule.md) | Train on a fetched base, and merge with that base as a prior |
| Exploration | [exploration](exploration.md) | Fly only through voxels seen to be free, choose views by ray casting, and share 16 bits per sector |
| | [interiors](interiors.md) | Tell indoors from outdoors, and explore the interior first |
| | [thin-obstacles](thin-obstacles.md) | Keep the returns of bars and cables, and look ahead near them |
| | [contact-search](contact-search.md) | Regain contact along the flown path, and land there as a relay |
| | [region-tasks](region-tasks.md) | Let the tablet assign parts of a region to single scouts |
| | [exploration-speed](exploration-speed.md) | What bounds the time to explore, and how little gossip it needs |
| Network | [mesh-link-layer](mesh-link-layer.md) | Use selective repeat on each hop instead of erasure coding |
| | [mesh-congestion](mesh-congestion.md) | Let the receiver advertise a rate, since loss says nothing about congestion |
| | [mesh-routing](mesh-routing.md) | Route on the planned graph, and carry failed links in the packet (replaced) |
| | [mesh-discovery](mesh-discovery.md) | Learn a loop-free distance vector from beacons, and let packets take detours |
| | [medium-access](medium-access.md) | Let short frames contend, and receivers poll for the rest (replaced) |
| | [field-contention](field-contention.md) | Gossip and write less often on crowded channels (replaced) |
| | [transceiver](transceiver.md) | Let a transceiver acknowledge and retry, so that node code has no sub-millisecond deadline |
| | [shared-air](shared-air.md) | Run the whole air on one host, which the others reach over TCP |
| Replication | [own-replication](own-replication.md) | Implement Raft here, since it must tolerate an empty or old disk |
| | [tile-ownership](tile-ownership.md) | Give each block of tiles one Raft group, with its members across floors, and a hotspot to three |
| | [replica-recovery](replica-recovery.md) | Treat every start as a possible loss of the disk, except at the launch point |
| | [two-copies](two-copies.md) | Acknowledge what a quorum has confirmed to this leader, not what is merely committed |
| | [in-sync-witnesses](in-sync-witnesses.md) | Commit on an in-sync set, let witnesses vote on its changes, and treat a restart as a new voter |
| | [three-copies](three-copies.md) | Resume writes on three copies, keep an even count of voters, and seal the log after a loss |
| | [quiet-consensus](quiet-consensus.md) | Keep a shard dormant until it is needed, and hold no election for congestion |
| | [slow-links](slow-links.md) | Back off and shrink the window on slow links, and let leaders name the neighbours that they have lost |
| | [standby-repair](standby-repair.md) | Repair from a lagging standby, since a snapshot is larger than the log |
| | [replica-damage](replica-damage.md) | Checksum the format version, quarantine unknown files, and shrink the feed's cache under pressure |
| | [write-grants](write-grants.md) | Admit the writers of a hot tile by advisory grants, on shared bases |
| | [apply-cost](apply-cost.md) | Store, merge and code only what a delta changes |
| Nodes | [write-schedule](write-schedule.md) | Write a tile when its new area times its age reaches a price, usually without a grant |
| | [air-time](air-time.md) | Write the tiles of a shard in compressed batches, and acknowledge the feed lazily |
| | [send-less](send-less.md) | Omit reads and writes that add little, and defer evidence from transit |
| | [field-congestion](field-congestion.md) | Move long frames off a relay's own channel, and end the routes to dead relays |
| | [simulation-speed](simulation-speed.md) | The profile of `field`, and its speed against cores |
| | [position-reports](position-reports.md) | Merge position reports on their way to the tablet |
| | [tablet-feed](tablet-feed.md) | Push differences from each shard's nearest member, within one window for all shards |
| | [dropouts](dropouts.md) | Coalesce a backlog per tile and offer it by id; overlap a hot replica's computing with its sending |
| | [packed-samples](packed-samples.md) | Pack a scout's waiting samples before shedding any |
| | [scale](scale.md) | What broke at 1,000 drones and on real machines, and what stops 10,000 |
| | [node-review](node-review.md) | Check the nodes' memory accounting against `tracemalloc`, and test outcomes, not timings |
| World | [parking-generator](parking-generator.md) | Generate slabs from a raster, and count only removed slab as collapsed |
| | [flight-planner](flight-planner.md) | Plan every building with one voxel planner: a lattice of viewpoints plus a set cover |
| | [mesh-loading](mesh-loading.md) | Infer a mesh's unit from its room heights, and its up axis from projected area |
| | [real-sites](real-sites.md) | Tell rooms from earth, solids and stray faces, and check that readers drop nothing |
| | [recordings-and-input](recordings-and-input.md) | Play a recording once through the unchanged swarm, and detect wrong settings by reprojection |
| | [recording-checks](recording-checks.md) | Infer units and conventions from parallax, and skip frames that others see through |
| | [bag-faults](bag-faults.md) | Scan bags instead of trusting their index, and infer the camera's mount and clock |
| | [textures](textures.md) | One sampler for all true colours, and a flat colour from dense samples |
| | [sensor-rendering](sensor-rendering.md) | Rasterize sensor frames instead of casting rays |
| | [collapse-and-sensor-errors](collapse-and-sensor-errors.md) | Fit a collapse to the planned flights, and keep one ground truth per state of the building |
| Runtime | [drivers](drivers.md) | Enforce all limits in one class that reads no clock, for processes and the simulator |
| | [steered-flight](steered-flight.md) | Resolve each flight command into a complete leg, in shared memory and in a log that the scorer follows |
| | [kernel-cache](kernel-cache.md) | Key each cached kernel by everything that it embeds |
| | [first-start](first-start.md) | Compile kernels on all cores, and build the ground truth during the flight |
| Testing | [audit](audit.md) | Replay the logs with a separate apply rule, from files alone |
| | [fault-search](fault-search.md) | Draw faults from narrow mixes, and check each acknowledgement when it is sent |
| | [independent-check](independent-check.md) | Check the promises with code that shares nothing with the implementation |
| | [field-faults](field-faults.md) | Search for faults while drones explore on shared channels, and always require progress |
| | [transceiver-check](transceiver-check.md) | Derive the radio's rules from a record of every frame |
| | [restored-network-tests](restored-network-tests.md) | The mesh's weakened tests, and the faults that restoring them found |
| | [restored-replication-tests](restored-replication-tests.md) | The same for replication |
| | [restored-node-tests](restored-node-tests.md) | The same for the nodes |
| Viewer | [viewer-architecture](viewer-architecture.md) | Serve from a child process, draw with plain WebGL2, and keep minimum versions in the browser |
| | [tablet-freshness](tablet-freshness.md) | Judge a region by the drones last heard in it, from reports that carry ages |
| | [floor-completeness](floor-completeness.md) | Count unknown space only where explored space opens into it, inside the finished sides |
| | [viewer-changes](viewer-changes.md) | Announce a change by comparing each tile's cells with its history |
| | [viewer-field-use](viewer-field-use.md) | Keep drafts in the browser, print holes above labels, and batch identical reads |
| | [viewer-floor-plans](viewer-floor-plans.md) | Derive plans from cells and surface together, and widen holes by one pixel |
| | [textured-views](textured-views.md) | Bake atlases for the nearest tiles, and ray-cast pictures on the server |
| | [viewer-routes](viewer-routes.md) | People walk on pixels of surface and drones fly in cells, with one search |
