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
| | [cost-of-the-fixes](cost-of-the-fixes.md) | Time and bytes before and after the fixes that are listed below |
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

## Bugs

One entry per bug: who found it, how it showed, its cause, the fix with its cost, and its test.

| Entry | Bug |
|---|---|
| [acknowledgement-after-a-lost-copy](acknowledgement-after-a-lost-copy.md) | An acknowledgement can leave when only one copy exists |
| [apartment-block-read-on-its-side](apartment-block-read-on-its-side.md) | An apartment block was read on its side |
| [archive-omitted-a-corrupt-entry](archive-omitted-a-corrupt-entry.md) | An archive omitted a corrupt entry, and its log's later deltas were never restored |
| [ascii-ply-with-tabs-refused](ascii-ply-with-tabs-refused.md) | An ASCII PLY with tabs was refused |
| [audit-after-a-restored-backup](audit-after-a-restored-backup.md) | After a host was restored from a backup, the audit reported invented deltas |
| [audit-excused-a-reused-version](audit-excused-a-reused-version.md) | The audit did not report a version that was acknowledged to two deltas |
| [audit-took-a-replicas-view-for-the-tablets](audit-took-a-replicas-view-for-the-tablets.md) | The audit reported a replica's restored view as invented content |
| [audit-with-another-model](audit-with-another-model.md) | Without the tablet's disk, `audit` and `replay` accepted another model |
| [backlog-erased-mapped-floor](backlog-erased-mapped-floor.md) | A backlog erased floor that was already mapped |
| [backward-clock-froze-a-node](backward-clock-froze-a-node.md) | A driver's clock that was corrected backwards froze its node |
| [bag-transform-tree](bag-transform-tree.md) | Bags got another robot's poses, another camera's intrinsics or a fitted mount |
| [banners-hid-the-notices](banners-hid-the-notices.md) | On a phone, two banners hid every other warning |
| [barriers-were-erased](barriers-were-erased.md) | Grilles and guard rails were mapped and then erased |
| [bay-behind-a-wall](bay-behind-a-wall.md) | All scouts landed while a bay behind a wall was unmapped |
| [bench-test-passed-for-a-restart](bench-test-passed-for-a-restart.md) | A new launch after a bench test counted as a restart (narrowed) |
| [blank-base-kept-removed-walls](blank-base-kept-removed-walls.md) | With a blank base, removed walls stayed |
| [bounds-made-a-recording-unusable](bounds-made-a-recording-unusable.md) | With bounds, an exact map of a recording was not usable |
| [cached-bases-displaced-samples](cached-bases-displaced-samples.md) | Out of range, a scout shed new surface while it kept cached bases |
| [cached-plan-stood-for-a-lost-version](cached-plan-stood-for-a-lost-version.md) | After a wipe, the page drew an announced collapse as floor, from a cached plan |
| [car-roofs-were-a-floor](car-roofs-were-a-floor.md) | The roofs of cars were a floor of a recording |
| [ceiling-taken-for-a-turned-wall](ceiling-taken-for-a-turned-wall.md) | In small rooms, a scout with exact poses was lost for good |
| [changes-starved-marker-copies](changes-starved-marker-copies.md) | After a large collapse, new markers got no copy for over a minute, and a wipe lost them |
| [checker-blind-spots](checker-blind-spots.md) | The independent checker counted any lost disk as a copy, and passed what it had not compared |
| [clock-offsets](clock-offsets.md) | A host whose clock was ahead of the air's saved nothing |
| [clock-past-the-end-refused](clock-past-the-end-refused.md) | A host whose clock was past the mission's end could not join it |
| [collapsed-deck-turned-white](collapsed-deck-turned-white.md) | A mezzanine that collapsed turned white on the page |
| [collect-dropped-records](collect-dropped-records.md) | `collect` dropped histories and flights, and took the wrong disk |
| [collect-hid-a-dead-host](collect-hid-a-dead-host.md) | `collect` called a run valid although a host had died |
| [collect-ignored-marker-copies](collect-ignored-marker-copies.md) | `collect` omitted a victim that all replicas held |
| [collect-lost-a-second-tablets-data](collect-lost-a-second-tablets-data.md) | `collect` lost data of a second host that had run the tablet |
| [collect-takes-the-disk-of-a-host-without-radio](collect-takes-the-disk-of-a-host-without-radio.md) | `collect` took the disks of a host that had no radio, because it started last |
| [collect-took-a-partitioned-hosts-disk](collect-took-a-partitioned-hosts-disk.md) | `collect` took the disks of a replaced host that ran on without a network |
| [collect-took-a-replacements-smaller-map](collect-took-a-replacements-smaller-map.md) | `collect` took the smaller map of a dead tablet's replacement |
| [complete-before-the-wing](complete-before-the-wing.md) | A floor was Complete while a wing, or half of its one room, was unmapped |
| [complete-with-a-sealed-flat](complete-with-a-sealed-flat.md) | A storey was Complete with one of its two flats unexplored |
| [concurrent-deltas-closed-small-holes](concurrent-deltas-closed-small-holes.md) | New holes stayed closed after concurrent writes, flat frames, late reads or on a blank base |
| [concurrent-marker-edits](concurrent-marker-edits.md) | With two tablets, an earlier edit erased a later one, and two markers shared a number |
| [concurrent-recoveries](concurrent-recoveries.md) | Recoveries on two hosts at once discarded the shard's whole log |
| [confirmed-marker-writes-were-undone](confirmed-marker-writes-were-undone.md) | A spare or resumed tablet confirmed marker writes, and undid them when the copies returned |
| [copy-back-kept-an-earlier-missions-victims](copy-back-kept-an-earlier-missions-victims.md) | The first mission after an upgrade showed the victims of the one before |
| [corner-window-passed-for-a-door](corner-window-passed-for-a-door.md) | A corner window laid a mesh on its side |
| [corrected-clock-ended-a-hardware-node](corrected-clock-ended-a-hardware-node.md) | A hardware node ended early after a clock correction, and a second launch returned silently |
| [correcting-tap-saved-a-victim](correcting-tap-saved-a-victim.md) | A second tap during a move started a new victim |
| [corrupt-entry-drops-log](corrupt-entry-drops-log.md) | One corrupt log record made a replica delete all later ones |
| [covered-deck-lost-its-plan](covered-deck-lost-its-plan.md) | A mezzanine on which a slab landed lost its plan, and its victim appeared on the ground |
| [covered-void-was-black](covered-void-was-black.md) | An unexplored void under a fallen slab was black on a Complete floor |
| [crawl-voids-were-black](crawl-voids-were-black.md) | Voids up to 1.15 m high were black, and a start in one lay on its slab |
| [current-despite-outstanding-evidence](current-despite-outstanding-evidence.md) | Tiles were "current" although their evidence was still on its way |
| [cut-and-foreign-histories](cut-and-foreign-histories.md) | A cut or foreign history gave false violations |
| [cut-off-outlasted-its-partition](cut-off-outlasted-its-partition.md) | "Cut off" outlasted a partition by more than 10 s |
| [damaged-byte-blocks-start](damaged-byte-blocks-start.md) | One damaged byte kept a node from ever starting |
| [damaged-markers](damaged-markers.md) | One damaged byte in the markers' file blocked the whole map |
| [damaged-record-beside-one-member](damaged-record-beside-one-member.md) | With two members, one damaged shard record stopped the shard for good |
| [deck-beside-another-was-blocked](deck-beside-another-was-blocked.md) | A deck 0.45 m above another was blocked, and the ground counted twice |
| [deck-numbers-shift](deck-numbers-shift.md) | A deck's number changes when a lower deck appears |
| [deck-seen-edge-on-stayed](deck-seen-edge-on-stayed.md) | A fallen deck stayed if it was seen through only at a flat angle |
| [decks-on-no-plan](decks-on-no-plan.md) | Split levels and roof decks were on no plan, while the building was Complete |
| [deleted-database-counts-as-copy](deleted-database-counts-as-copy.md) | A running replica whose database was deleted still counted as a copy |
| [deleted-marker-returned-after-a-repeated-edit](deleted-marker-returned-after-a-repeated-edit.md) | A deleted marker returned under a new number after a repeated edit (narrowed) |
| [dialog-called-a-stall-healed](dialog-called-a-stall-healed.md) | After the tablet's restart, the recovery dialog said "No longer stalled" of stalled regions |
| [dismissal-hid-a-second-collapse](dismissal-hid-a-second-collapse.md) | A second collapse beside a dismissed one was never announced |
| [displaced-radios](displaced-radios.md) | A replaced host that returned for a moment silenced its replacement |
| [dock-cut-off-its-hall](dock-cut-off-its-hall.md) | A dock of 1.3 m cut its whole hall off at that height |
| [documents-contradicted-each-other](documents-contradicted-each-other.md) | The documents contradicted each other |
| [download-on-a-full-disk](download-on-a-full-disk.md) | A download on a full disk answered a bare 500 |
| [draft-merged-a-rolled-back-marker](draft-merged-a-rolled-back-marker.md) | The page merged a rolled-back marker into a draft, as another operator's edit |
| [draft-unsavable-after-a-wipe](draft-unsavable-after-a-wipe.md) | An edit of a marker that a wipe had taken could never be saved |
| [drain-ended-on-two-copies](drain-ended-on-two-copies.md) | A run counted as drained while a shard had two copies and spare replicas |
| [drained-without-the-tablet](drained-without-the-tablet.md) | A run was "drained" when it was not, and the reverse |
| [drones-hit-bars-and-corners](drones-hit-bars-and-corners.md) | Exploring drones hit bars and furniture |
| [earlier-clock-after-restart](earlier-clock-after-restart.md) | A tablet that restarted with an earlier clock showed dead drones as in contact |
| [earlier-releases-refused](earlier-releases-refused.md) | `node` and `report` refused the data of earlier releases |
| [earlier-run-scored-against-other-colours](earlier-run-scored-against-other-colours.md) | `report` scored an earlier release's run against other colours |
| [earlier-run-without-report-scored-against-other-flights](earlier-run-without-report-scored-against-other-flights.md) | An earlier release's run without its report was scored against other flights |
| [earlier-write-reverted-a-later-edit](earlier-write-reverted-a-later-edit.md) | An earlier marker write reverted or deleted a later edit that was confirmed and copied |
| [elections-outlasted-their-timeouts](elections-outlasted-their-timeouts.md) | Upper shards abandoned each election before it could finish |
| [epoch-changed-no-tile-for-the-feed](epoch-changed-no-tile-for-the-feed.md) | After a second recovery on the same leader, the tablet never got its shard again |
| [export-after-a-rollback](export-after-a-rollback.md) | The page exported and measured versions below those that it had shown |
| [export-removed-another-map](export-removed-another-map.md) | A ROS export removed the user's other map, whose name ended in `_deck1` |
| [exports-lacked-markers-silently](exports-lacked-markers-silently.md) | Exports lacked markers, or held an earlier map, without saying so |
| [exports-stop-server](exports-stop-server.md) | One marker's text broke every PDF, and exports exhausted or blocked the server |
| [failed-disk-in-idle-shard](failed-disk-in-idle-shard.md) | A member whose disk had failed stayed in sync in an idle shard |
| [fallen-floor-stayed-walkable](fallen-floor-stayed-walkable.md) | Floor that fell during a dropout stayed walkable |
| [fallen-slab-counted-as-the-floor](fallen-slab-counted-as-the-floor.md) | A slab of up to about 0.25 m that falls on mapped floor is not mapped (open) |
| [false-and-missing-changes](false-and-missing-changes.md) | "Changed" was false under drift, missing for small holes, and forgotten in a wipe |
| [false-link-acknowledgements](false-link-acknowledgements.md) | A false link acknowledgement dropped a message |
| [false-shafts-in-a-ramp](false-shafts-in-a-ramp.md) | False shafts closed a ramp |
| [fast-radio-delivers-nothing](fast-radio-delivers-nothing.md) | On several shared channels, a faster radio delivered almost nothing |
| [files-of-another-mission](files-of-another-mission.md) | A plan copied over the last one showed the old building and its victims |
| [fine-gratings-read-as-holes](fine-gratings-read-as-holes.md) | A walkable steel grating reads as a hole (open) |
| [first-attempt-replaced-its-retry](first-attempt-replaced-its-retry.md) | An unanswered first attempt replaced its confirmed retry on another tablet |
| [flipped-digit-skipped-the-mission](flipped-digit-skipped-the-mission.md) | One flipped digit in a telemetry file could skip the mission |
| [flipped-telemetry-blocked-a-host](flipped-telemetry-blocked-a-host.md) | One flipped bit in a node's telemetry kept its host from starting |
| [floor-exports](floor-exports.md) | A floor's export held other floors |
| [floor-glb-omitted-ramps](floor-glb-omitted-ramps.md) | The upper part of each ramp was in no floor's GLB |
| [floor-read-as-never-observed](floor-read-as-never-observed.md) | A visited floor read as unobserved since the launch |
| [flown-steps-taken-for-jumps](flown-steps-taken-for-jumps.md) | Late frames, a fast autopilot or a stopped clock shifted exact poses |
| [foreign-radio-frame](foreign-radio-frame.md) | A foreign frame made plain radios transmit on a channel outside the plan |
| [forgotten-radii-and-ages](forgotten-radii-and-ages.md) | Forgotten error radii and ages read as exact and fresh |
| [full-disk-stops-tablet](full-disk-stops-tablet.md) | Two seconds of a full disk ended the tablet and its page |
| [full-tile-dropped-surface](full-tile-dropped-surface.md) | A full tile dropped acknowledged surface |
| [furniture-sets-the-unit](furniture-sets-the-unit.md) | Furniture set a mesh's unit |
| [future-observation-time-counted-as-now](future-observation-time-counted-as-now.md) | After a wipe, tiles of scouts whose clocks were ahead counted as just observed |
| [gaps-in-jumps-wipes-and-view-merges](gaps-in-jumps-wipes-and-view-merges.md) | Three gaps remain in the fixes for jumps, wipes and merged views |
| [gates-with-thin-posts-stay-closed](gates-with-thin-posts-stay-closed.md) | An open gate between thin posts stays closed (open) |
| [gimbal-passed-for-the-tracker](gimbal-passed-for-the-tracker.md) | A gimbal passed for a bag's tracker |
| [grounded-replicas-never-launched](grounded-replicas-never-launched.md) | Replicas that waited on the ground for their first waypoint never took off |
| [groups-apart-behind-a-marginal-link](groups-apart-behind-a-marginal-link.md) | Groups of relays that share only a marginal link to the tablet stay apart |
| [half-level-beside-the-path-is-no-floor](half-level-beside-the-path-is-no-floor.md) | A half level beside a recording's path is no floor |
| [half-level-on-two-floors](half-level-on-two-floors.md) | A half level's markers and collapses were on another floor's plan than the one that showed it |
| [hall-in-inches-read-as-centimetres](hall-in-inches-read-as-centimetres.md) | A tall hall in inches was read as centimetres |
| [hardware-drain](hardware-drain.md) | On the hardware API, scouts sensed and flew to the last instant |
| [hazard-on-stairs](hazard-on-stairs.md) | A route ignored a hazard on the stairs below the marker's floor |
| [healthy-nodes-stopped-for-memory](healthy-nodes-stopped-for-memory.md) | Accepted scenarios got healthy nodes stopped for their memory |
| [high-hall-read-on-its-side](high-hall-read-on-its-side.md) | A hall or corridor that is higher than wide was read on its side |
| [history-behind-a-killed-simulation](history-behind-a-killed-simulation.md) | After a killed simulation, the audit reported invented deltas |
| [holes-in-the-lowest-floor-were-unknown](holes-in-the-lowest-floor-were-unknown.md) | No hole in a mesh's lowest floor was red |
| [host-died-in-the-last-seconds](host-died-in-the-last-seconds.md) | `collect` did not name a host that died in the last 5 s |
| [host-names](host-names.md) | A host with a new address was never joined, and a vanished name blocked every start |
| [host-outage-scored-as-loss](host-outage-scored-as-loss.md) | A host's outage was scored as lost data, and blamed on the mesh |
| [host-with-other-weights](host-with-other-weights.md) | A host with other model weights counted as a copy of deltas that it refused |
| [hovering-relay-kept-a-floor-unheard](hovering-relay-kept-a-floor-unheard.md) | Behind a relay that hovers, a floor without its own relay had "No contact" for good |
| [idle-after-outage](idle-after-outage.md) | After an outage, scouts stayed idle beside an unfinished map, and groups stayed cut off |
| [idle-full-replica-looked-healthy](idle-full-replica-looked-healthy.md) | A full replica counted as healthy once nobody wrote to it |
| [impossible-terms-archived-logs](impossible-terms-archived-logs.md) | An impossible previous term made its recipient archive the log |
| [intact-databases-discarded](intact-databases-discarded.md) | Nodes erased or set aside intact databases after an error that was no damage |
| [interrupted-host-ends-page](interrupted-host-ends-page.md) | After Ctrl-C and a restart, open pages kept an old map as the final one |
| [inverted-camera-disabled-the-turn-check](inverted-camera-disabled-the-turn-check.md) | With a camera that is mounted upside down, the turn check did nothing |
| [inverted-mesh-without-doors-was-accepted](inverted-mesh-without-doors-was-accepted.md) | A mesh without doorways was read upside down or on its side (narrowed) |
| [jump-during-a-frames-delivery-was-taken-for-lag](jump-during-a-frames-delivery-was-taken-for-lag.md) | A jump of the odometry between a frame's exposure and its delivery was not undone |
| [killed-node-process](killed-node-process.md) | A node's killed process stayed down, and no command could start it |
| [large-search-box-delayed-writes](large-search-box-delayed-writes.md) | A generous search box kept the tablet empty for three minutes |
| [las-of-rotated-recording](las-of-rotated-recording.md) | The LAS of a levelled recording was not in the input's coordinates |
| [last-host-was-offered-no-recovery](last-host-was-offered-no-recovery.md) | A shard that waited for a second host was offered no recovery |
| [last-open-pixel-of-a-hole](last-open-pixel-of-a-hole.md) | Routes crossed overhung holes and unseen treads without a warning |
| [late-rail-announced-as-debris](late-rail-announced-as-debris.md) | A thin rail that is found late is announced as new debris |
| [late-retraction-stopped-replicas](late-retraction-stopped-replicas.md) | A valid delta with a late retraction raised an error in each replica that applied it |
| [late-start-counted-as-a-restart](late-start-counted-as-a-restart.md) | After a late start, every scout waited 15 s for a map that did not exist |
| [levelling-moved-the-site](levelling-moved-the-site.md) | Levelling moved a recording out of its bounds |
| [limits-of-consensus](limits-of-consensus.md) | Some stalls and losses remain, since every protocol that ends them causes a worse one |
| [lone-log-lost-deltas-behind-a-gap](lone-log-lost-deltas-behind-a-gap.md) | A lone survivor lost its intact deltas behind a corrupt entry |
| [lone-scout-sheds](lone-scout-sheds.md) | With little memory, a lone scout sheds samples instead of returning |
| [lone-survivor-restarts](lone-survivor-restarts.md) | A lone survivor that restarts before the seal stops its shard |
| [long-building-refused-as-a-tunnel](long-building-refused-as-a-tunnel.md) | A long building was refused as a tunnel |
| [loss-estimate-ignored-failures](loss-estimate-ignored-failures.md) | A link's loss estimate ignored failed frames |
| [loss-replaced-a-member](loss-replaced-a-member.md) | Loss on one link replaced a healthy member |
| [lost-scout-never-drains](lost-scout-never-drains.md) | A scout that was lost at its last frame never drained |
| [lost-scout-withheld-its-backlog](lost-scout-withheld-its-backlog.md) | A scout that ended lost withheld its whole backlog, and the run did not say so |
| [lost-scouts-shed-good-samples](lost-scouts-shed-good-samples.md) | Lost scouts shed good samples while they had memory |
| [low-partitions-were-white](low-partitions-were-white.md) | Partitions up to 0.7 m high were white on the plan and free in the ROS map |
| [map-against-true-mesh](map-against-true-mesh.md) | No test compared plans and routes with varied true buildings |
| [map-tap-pressed-a-button](map-tap-pressed-a-button.md) | One tap on the map could save a victim, or turn a route into a drone's |
| [marker-copies](marker-copies.md) | Saved markers were lost with the tablet's disk |
| [marker-drafts](marker-drafts.md) | The page lost drafts, and made victims and words that nobody had entered |
| [marker-ids](marker-ids.md) | A request could delete another marker, and a retry restored a deleted one |
| [members-alternated-between-hosts-and-floors](members-alternated-between-hosts-and-floors.md) | On shared hosts, a shard's members alternated without end, and each round held its writes |
| [merged-view-and-backlog-lose-rubble](merged-view-and-backlog-lose-rubble.md) | After a recovery, a merged view and a backlog removed each other's rubble |
| [mesh-axis-and-unit](mesh-axis-and-unit.md) | Meshes got a wrong up axis or unit without a warning |
| [mesh-blamed-by-elimination](mesh-blamed-by-elimination.md) | The report blamed the mesh for whatever missed a threshold |
| [mesh-colour-ranges-and-padded-stl](mesh-colour-ranges-and-padded-stl.md) | OBJ colours saturated, dark glTF colours were coarse, and a padded STL was refused |
| [mesh-features](mesh-features.md) | Valid mesh features gave wrong geometry |
| [missed-launch](missed-launch.md) | A newly installed host missed the launch, and said that it had started in time |
| [missing-and-wrong-warnings](missing-and-wrong-warnings.md) | Warnings were missing, named the wrong cause, or never cleared |
| [narrow-tower-on-its-side](narrow-tower-on-its-side.md) | A narrow tower was laid on its side |
| [narrow-windows-prevent-complete](narrow-windows-prevent-complete.md) | Narrow, low windows keep a mapped floor from being Complete (open) |
| [noisy-poses-doubled-a-time-offset](noisy-poses-doubled-a-time-offset.md) | Noisy poses doubled a time offset |
| [non-planar-polygon-was-filled](non-planar-polygon-was-filled.md) | A non-planar concave polygon was filled |
| [odd-readings](odd-readings.md) | One odd value from a driver or a caller ended a node, the report or the interpreter |
| [one-corrupt-entry-cost-a-tiles-later-deltas](one-corrupt-entry-cost-a-tiles-later-deltas.md) | One corrupt entry on a lone survivor cost its tile's later deltas |
| [one-host-held-every-copy](one-host-held-every-copy.md) | One host came to hold every copy of a shard, or half of its voters |
| [one-hosts-directory-passed-for-a-run](one-hosts-directory-passed-for-a-run.md) | `replay` passed one host's directory, and `export` wrote its blank map |
| [one-page-hid-the-whole-log](one-page-hid-the-whole-log.md) | One damaged page hid a replica's whole log |
| [open-grids-became-floor](open-grids-became-floor.md) | Holes under an open grid of bars became floor |
| [open-page-lost-changes-after-a-quick-refill](open-page-lost-changes-after-a-quick-refill.md) | An open page lost "Changed" when a wiped tablet refilled quickly |
| [open-riser-stairs-lack-a-route](open-riser-stairs-lack-a-route.md) | Stairs with open risers often get no route (open) |
| [operator-commands-hid-failures](operator-commands-hid-failures.md) | `plan`, `recover` and `collect` hid four failures |
| [ordinary-houses-refused-as-corridors](ordinary-houses-refused-as-corridors.md) | Ordinary houses were refused as ambiguous |
| [ordinary-inputs-refused](ordinary-inputs-refused.md) | Ordinary files were refused, and one damaged image or page cost a whole bag |
| [outage-shrank-the-voters](outage-shrank-the-voters.md) | A passing outage shrank the voters, and a survivable loss then stopped every shard for good |
| [override-stays-armed](override-stays-armed.md) | An override that was not needed fired at a later partition |
| [oversized-meshes](oversized-meshes.md) | Oversized meshes crashed or hung instead of being refused |
| [overstated-headroom](overstated-headroom.md) | Headroom was overstated under slabs and beams |
| [page-address-after-restart](page-address-after-restart.md) | A restart of the tablet's host locked out every client |
| [parapet-over-a-door-was-an-opening](parapet-over-a-door-was-an-opening.md) | A mapped roof deck was never Complete |
| [partition-warning-ended-early](partition-warning-ended-early.md) | A cut-off warning ended in the middle of a partition |
| [passing-object-shed-samples](passing-object-shed-samples.md) | A passing object beside a dropped frame made exact scouts shed up to 67% of their samples |
| [paused-supervisor](paused-supervisor.md) | While its supervisor was paused, the tablet served a frozen status as current |
| [pdf-omitted-a-frozen-map](pdf-omitted-a-frozen-map.md) | With the tablet's disk full, the PDF blamed the radio and tiles stayed current |
| [pgm-depth-erased-walls](pgm-depth-erased-walls.md) | Invalid depth in a PGM erased walls |
| [phone-bag-without-turns-on-its-side](phone-bag-without-turns-on-its-side.md) | A phone's y-up bag without turns was read on its side |
| [pit-added-an-underground-floor](pit-added-an-underground-floor.md) | A pit gave a mesh a floor in the earth |
| [pitching-camera-refused](pitching-camera-refused.md) | An upright camera that pitches was refused |
| [planned-swarm-repaired-no-mesh](planned-swarm-repaired-no-mesh.md) | On planned flights, destroyed replicas cut the mesh for good |
| [points-on-the-wrong-deck](points-on-the-wrong-deck.md) | Inspect and a route's labels mixed up the decks of a floor |
| [pose-errors-that-remain](pose-errors-that-remain.md) | Slides along a corridor go unnoticed, and bent corridors keep their drift |
| [power-cut-ended-the-salvage](power-cut-ended-the-salvage.md) | A power cut during the salvage of a damaged database lost its whole log |
| [printed-label-under-a-marker](printed-label-under-a-marker.md) | In the PDF, a marker's icon could cover text |
| [quantized-draco-was-too-large](quantized-draco-was-too-large.md) | Quantized glTF under Draco was 32,767 times too large |
| [quarantined-file-fills-the-flash](quarantined-file-fills-the-flash.md) | A quarantined database kept a replica with a well-filled flash down |
| [radius-hidden-until-drift-was-proven](radius-hidden-until-drift-was-proven.md) | No error radius showed until drift was proven, and a wipe erased a late proof |
| [reachable-landing](reachable-landing.md) | A floor was reachable although no route led onto it |
| [read-only-run-directory](read-only-run-directory.md) | A write-protected run was unreadable, and reported as lost data |
| [readable-mission-key](readable-mission-key.md) | `plan` could leave the mission key readable by all users |
| [reader-rolled-back-the-marker-file](reader-rolled-back-the-marker-file.md) | `collect` changed the marker file of a killed tablet, or refused a read-only copy |
| [real-slope-was-levelled](real-slope-was-levelled.md) | A recording's real slope was levelled |
| [recording-up-axis](recording-up-axis.md) | A recording from a rolled or downward camera was mapped on its side |
| [recover-reads-launch-disks](recover-reads-launch-disks.md) | `recover` took other hosts' launch disks for current ones |
| [recover-restarts-running-replica](recover-restarts-running-replica.md) | `recover` made a running replica treat its healthy disk as failed |
| [recover-wrote-an-override-that-was-dropped](recover-wrote-an-override-that-was-dropped.md) | `recover` announced a takeover, but the survivor dropped the override |
| [recoveries-used-up-the-epochs](recoveries-used-up-the-epochs.md) | Repeated recoveries used up a shard's epochs, and `recover` still announced a takeover |
| [recovery-dialog-after-a-wipe](recovery-dialog-after-a-wipe.md) | "The tablet keeps what it shows now" was false after a wipe |
| [recovery-gave-every-blank-tile-a-feed-row](recovery-gave-every-blank-tile-a-feed-row.md) | In a large search box, a recovery got every replica stopped for its memory |
| [recovery-reuses-versions](recovery-reuses-versions.md) | A recovery used versions again, blanked the map, blocked the scouts and dropped deltas that a disk still held |
| [redundant-samples-filled-scouts](redundant-samples-filled-scouts.md) | Scouts in range shed samples, and evicted their frames for samples that added nothing |
| [refitted-offset-refused-an-earlier-run](refitted-offset-refused-an-earlier-run.md) | `report` refused an earlier run whose clock offset is now fitted better |
| [refused-delta-is-restored-beside-its-replacement](refused-delta-is-restored-beside-its-replacement.md) | A delta that a new epoch had refused was restored beside its replacement |
| [registered-depth-info-refused](registered-depth-info-refused.md) | A depth camera's own calibration was refused if it named the colour frame |
| [repair-filled-every-replica](repair-filled-every-replica.md) | The repair of a full replica filled all others |
| [repeated-static-frame-excluded-the-robot](repeated-static-frame-excluded-the-robot.md) | A repeated static frame discarded the only robot's tf |
| [replaced-tablet-with-a-slow-clock](replaced-tablet-with-a-slow-clock.md) | A replaced tablet with a slow clock and a late link used marker ids again |
| [replay-gave-an-acknowledged-version-away](replay-gave-an-acknowledged-version-away.md) | After a recovery, `replay` gave an acknowledged version to another delta |
| [replayed-beacons](replayed-beacons.md) | A recorded beacon created a route to a destroyed relay |
| [replicas-stayed-at-the-entrance](replicas-stayed-at-the-entrance.md) | After a passing outage, replicas stayed at the entrance, and one floor held every copy |
| [report-counts-an-epoch-as-base-age](report-counts-an-epoch-as-base-age.md) | The report counted an epoch as a million versions of base age |
| [report-denied-a-needed-recovery](report-denied-a-needed-recovery.md) | The report said "it needs no recovery" of a shard that only a recovery could restart |
| [report-on-a-changed-mesh](report-on-a-changed-mesh.md) | `report` scored a run against a changed mesh |
| [reset-odometry-passed-for-a-late-start](reset-odometry-passed-for-a-late-start.md) | A scout whose odometry restarted at the launch position wrote from a pose 5 to 8 m off |
| [restart-erased-a-hosts-result](restart-erased-a-hosts-result.md) | Repeating `node` overwrote the host's result, so an invalid run became valid |
| [restart-forgets-lost-pose](restart-forgets-lost-pose.md) | A lost scout wrote again after a restart |
| [restart-reads-all-markers-again](restart-reads-all-markers-again.md) | One uncopied marker makes a restarted tablet read all copies again |
| [restart-without-tablet-or-map](restart-without-tablet-or-map.md) | Without the tablet, a scout that restarts in unmapped space writes nothing (open) |
| [restoration-hid-a-planted-election-bug](restoration-hid-a-planted-election-bug.md) | The fault search caught a planted vote during recovery only at its 21st seed |
| [restored-delta-closes-a-hole-of-the-merged-view](restored-delta-closes-a-hole-of-the-merged-view.md) | A returning replica restored a fallen slab over a hole that the tablet showed |
| [restored-disk-repeats-a-recovery](restored-disk-repeats-a-recovery.md) | A disk that was restored from between `recover` and its takeover repeated the recovery |
| [retry-repeats-corrected-words](retry-repeats-corrected-words.md) | A retry after someone's correction offered both wordings |
| [reused-sequence-kept-an-old-tile](reused-sequence-kept-an-old-tile.md) | A sequence that a wiped tablet used again could keep an old tile on the page |
| [ribbed-open-garage-on-its-side](ribbed-open-garage-on-its-side.md) | An open garage with ribbed slabs was laid on its side |
| [rollback-across-a-recovery](rollback-across-a-recovery.md) | A tablet disk from before a recovery made versions fall, with every shard in reach |
| [rollback-after-host-restart](rollback-after-host-restart.md) | A host's restart turned a scenario's rollback into a wipe |
| [rollback-after-recovery](rollback-after-recovery.md) | After a recovery, one rolled-back disk erased later deltas |
| [rollback-froze-another-floors-plan](rollback-froze-another-floors-plan.md) | After the tablet's wipe, a new hole stayed white on an open page |
| [rollback-hid-confirmed-markers](rollback-hid-confirmed-markers.md) | After a rollback out of range, confirmed markers vanished without a warning |
| [rolled-camera-without-turns-on-its-side](rolled-camera-without-turns-on-its-side.md) | A rolled camera that never turns was mapped on its side |
| [ros-map-steps](ros-map-steps.md) | The ROS map showed obstacles, trenches and stairs as free |
| [round-opening-in-a-large-deck-was-filled](round-opening-in-a-large-deck-was-filled.md) | A round opening in a large deck was filled |
| [route-began-beyond-a-pipe](route-began-beyond-a-pipe.md) | A route from beside a pipe began on its far side |
| [route-end-on-the-floor-above](route-end-on-the-floor-above.md) | A route to a high point of a room ended on the floor above |
| [route-outlived-a-lost-request](route-outlived-a-lost-request.md) | After a Wi-Fi outage, a live page kept its route through a new hazard for 85 s |
| [route-start-behind-a-wall](route-start-behind-a-wall.md) | A route from beside a wall began on its other side |
| [route-width-at-its-ends](route-width-at-its-ends.md) | A route's width ignored its first and last metres |
| [routes-before-the-markers-returned](routes-before-the-markers-returned.md) | A wiped tablet routed through saved hazards until its markers were back |
| [routes-climbed-beams-and-barriers](routes-climbed-beams-and-barriers.md) | Routes climbed narrow beams, seat backs and steps of 0.6 m |
| [routes-cross-a-low-rail-beside-a-step](routes-cross-a-low-rail-beside-a-step.md) | A route crossed a knee-high rail beside a step |
| [routes-crossed-gaps-in-a-rail](routes-crossed-gaps-in-a-rail.md) | Routes passed through the gaps in a single mapped rail |
| [salvage-took-another-missions-log](salvage-took-another-missions-log.md) | A replica salvaged another mission's log if the owner's page was damaged |
| [salvaged-log-committed-its-end](salvaged-log-committed-its-end.md) | A salvaged log took its uncommitted end for committed |
| [scout-ended-out-of-contact](scout-ended-out-of-contact.md) | An exploring scout was out of contact when its sensor stopped, and never delivered |
| [scout-without-a-camera-kept-its-task](scout-without-a-camera-kept-its-task.md) | A scout whose camera had failed kept the priority region, which was shown as observed |
| [searches-excused-stalls](searches-excused-stalls.md) | The fault searches excused stalls, and omitted the faults behind the worst bugs |
| [second-collapse-was-not-announced](second-collapse-was-not-announced.md) | A second collapse inside or under the first raised no banner |
| [second-copy-kept-an-old-wal](second-copy-kept-an-old-wal.md) | A host that was copied back twice silently gave the map of the first copy |
| [second-epoch-freezes-the-tablets-view-merge](second-epoch-freezes-the-tablets-view-merge.md) | A second epoch during the tablet's view merge froze those tiles on the tablet |
| [second-jump-and-jump-in-a-gap](second-jump-and-jump-in-a-gap.md) | A second jump of the odometry, or one during a gap in the frames, went unnoticed |
| [seen-surface-stays-unmapped](seen-surface-stays-unmapped.md) | Some surface that scouts saw never reaches the map |
| [setpoint-replaced-tracked-poses](setpoint-replaced-tracked-poses.md) | A setpoint topic replaced the tracked poses of a hovering drone |
| [sheet-drew-a-change-of-another-deck](sheet-drew-a-change-of-another-deck.md) | A deck's collapse was outlined on every sheet of its floor, without "above" |
| [signs-never-reached-the-tablet](signs-never-reached-the-tablet.md) | Signs, people and colour were missing even from a drained run |
| [silent-scout-is-assumed-to-stay-near](silent-scout-is-assumed-to-stay-near.md) | Tiles stayed current while a scout out of range mapped them |
| [silent-upper-shards](silent-upper-shards.md) | The tablet lost contact with upper shards that had a leader |
| [single-patch-hole-stayed-closed](single-patch-hole-stayed-closed.md) | A new hole that contained only one whole patch stayed closed after a late read |
| [site-coordinates-omitted-the-rotation](site-coordinates-omitted-the-rotation.md) | The PDF and the PLY gave wrong site coordinates |
| [skin-in-bind-pose-refused](skin-in-bind-pose-refused.md) | A glTF skin in its bind pose got the whole building refused |
| [slab-edges-closed-aisles](slab-edges-closed-aisles.md) | Ragged edges of slabs counted as rails, whose continuations closed bare aisles |
| [slope-moved-exact-poses](slope-moved-exact-poses.md) | A slight slope moved exact poses with a coarse sensor |
| [small-fallen-deck-counted-as-an-obstacle](small-fallen-deck-counted-as-an-obstacle.md) | After a recovery, a small deck that had fallen counted as an obstacle, and covered its drop (partly open) |
| [small-gains-were-never-written](small-gains-were-never-written.md) | Gains under 0.15 m² of a tile were never written |
| [small-sensor-gets-lost](small-sensor-gets-lost.md) | With an 8 x 8 sensor, exact scouts count as lost (open) |
| [solid-ramp-counted-as-a-void](solid-ramp-counted-as-a-void.md) | The solid under a ramp, and the inside of a parapet, counted as unexplored voids |
| [solid-stairs-lacked-a-route](solid-stairs-lacked-a-route.md) | Solid stairs have no route while their top tread is unmapped |
| [sparse-returns-miss-the-no-loss-limits](sparse-returns-miss-the-no-loss-limits.md) | Surface with only a few returns misses the limits of "no loss" |
| [start-check-sampled-every-floor](start-check-sampled-every-floor.md) | A route took up to 20 s in a building of twelve floors |
| [stopped-sensors-were-listed-as-failing](stopped-sensors-were-listed-as-failing.md) | After a planned mission's end, healthy scouts were listed as "Camera or disk failing" |
| [sunken-deck-marker-a-floor-too-low](sunken-deck-marker-a-floor-too-low.md) | A victim marked in 3D on a sunken deck was saved one floor too low |
| [sunken-deck-was-exported-with-the-floor-below](sunken-deck-was-exported-with-the-floor-below.md) | A floor's sunken deck was exported with the floor below |
| [sweep-mixed-extensions](sweep-mixed-extensions.md) | A resumed sweep mixed two versions of an extension, and refused the first release's sweeps |
| [sweep-mixed-inputs](sweep-mixed-inputs.md) | A resumed sweep mixed meshes, releases and scenarios, and repeated finished runs |
| [tablet-loses-views](tablet-loses-views.md) | The tablet lost views silently, and showed older ones as current |
| [tablet-restart-forgot-a-displaced-scout](tablet-restart-forgot-a-displaced-scout.md) | After the tablet and a displaced scout had restarted, the scout wrote 12 m off |
| [tablet-wipe-ended-a-cut-off](tablet-wipe-ended-a-cut-off.md) | The tablet's wipe ended "Cut off" while all scouts were out of range |
| [tall-debris-was-not-announced](tall-debris-was-not-announced.md) | Debris that reached the ceiling was not announced |
| [tests-looser-than-first-release](tests-looser-than-first-release.md) | Some tests were still looser than at 84237d2 |
| [thin-level-sheets-make-scouts-lost](thin-level-sheets-make-scouts-lost.md) | Beside a thin shelf or a level grid of bars, exact scouts count as lost (open) |
| [thin-stairs-made-scouts-lost](thin-stairs-made-scouts-lost.md) | With a coarse sensor, thin stairs made exact scouts lost for the rest of their flight |
| [tile-was-current-during-its-restoration](tile-was-current-during-its-restoration.md) | A tile was "current" while a returned replica was still restoring its deltas |
| [tilted-recording-gave-a-sloping-floor](tilted-recording-gave-a-sloping-floor.md) | A recording's tilted world gave a sloping floor |
| [time-offset-invented-or-missed](time-offset-invented-or-missed.md) | A time offset was invented from noisy poses, and a small one was missed |
| [true-jump-taken-for-flight](true-jump-taken-for-flight.md) | A true jump of the odometry was taken for flight, and the scout wrote 2 m off |
| [two-boots-on-one-disk](two-boots-on-one-disk.md) | `run_node` started on a disk that another process was using |
| [two-old-disks-elected-a-short-log](two-old-disks-elected-a-short-log.md) | Two old disks elected a short log, even beside a member with the whole log |
| [uncommitted-delta-was-restored-after-its-refusal](uncommitted-delta-was-restored-after-its-refusal.md) | An uncommitted delta was refused as stale, and restored after a recovery |
| [unfinished-mission-not-collected](unfinished-mission-not-collected.md) | A mission whose hosts were all down at its end could not be collected |
| [unmarked-shafts-and-edges](unmarked-shafts-and-edges.md) | Shafts, holes in slopes and open edges were not red, and routes passed them without a warning |
| [unverified-wal](unverified-wal.md) | Damage outside the records accumulated unnoticed |
| [upright-camera-in-a-narrow-room-refused](upright-camera-in-a-narrow-room-refused.md) | An upright camera in a narrow room was refused |
| [valid-tf-trees-were-refused](valid-tf-trees-were-refused.md) | Bags with an inverted tf tree or a long mast were refused |
| [vanished-outcome](vanished-outcome.md) | A vanished outcome record let a delta apply twice |
| [verdict-on-an-incomplete-directory](verdict-on-an-incomplete-directory.md) | `audit` and `replay` gave a verdict on an incomplete directory |
| [versions-fell-after-a-tablet-restart](versions-fell-after-a-tablet-restart.md) | HTTP clients saw versions fall after the tablet's wipe, and some answers named none |
| [view-and-restored-deltas-count-twice](view-and-restored-deltas-count-twice.md) | After a recovery, the same evidence was merged as the tablet's view and as restored deltas |
| [viewer-mixes-two-runs](viewer-mixes-two-runs.md) | `view` merged two runs into one map when its directory was replaced |
| [visit-from-another-floor](visit-from-another-floor.md) | A scout on another floor counted as a visit |
| [winning-edit-overwrote-the-tablets-own](winning-edit-overwrote-the-tablets-own.md) | A tablet that could not write its markers overwrote the copies of its own edit |
| [wipe-erases-radii-of-late-drift](wipe-erases-radii-of-late-drift.md) | A wipe erased the error radii if drift was proven after the last delta |
| [wipe-forgot-a-silent-scout](wipe-forgot-a-silent-scout.md) | A wiped tablet trusted the tiles around a silent scout |
| [wrong-measurements](wrong-measurements.md) | Measure overstated ledges, and outlived its map |
| [year-taken-for-a-part-number](year-taken-for-a-part-number.md) | A year in a bag's name was taken for a part number |
| [zeroed-page-exceeded-the-parity](zeroed-page-exceeded-the-parity.md) | One damaged page held more log entries than parity could rebuild |
