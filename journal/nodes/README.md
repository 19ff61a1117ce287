# Nodes

Write schedules, the feed and air time.

## Decisions

| Entry | Decision |
|---|---|
| [write-schedule](decisions/write-schedule.md) | Write a tile when its new area times its age reaches a price, usually without a grant |
| [air-time](decisions/air-time.md) | Write the tiles of a shard in compressed batches, and acknowledge the feed lazily |
| [person-reports](decisions/person-reports.md) | Send a report of a person as an alert and as a delta, and take the union |
| [send-less](decisions/send-less.md) | Omit reads and writes that add little, and defer evidence from transit |
| [field-congestion](decisions/field-congestion.md) | Move long frames off a relay's own channel, and end the routes to dead relays |
| [simulation-speed](decisions/simulation-speed.md) | The profile of `field`, and its speed against cores |
| [position-reports](decisions/position-reports.md) | Merge position reports on their way to the tablet |
| [tablet-feed](decisions/tablet-feed.md) | Push differences from each shard's nearest member, within one window for all shards |
| [dropouts](decisions/dropouts.md) | Coalesce a backlog per tile and offer it by id; overlap a hot replica's computing with its sending |
| [packed-samples](decisions/packed-samples.md) | Pack a scout's waiting samples before shedding any |
| [scale](decisions/scale.md) | What broke at 1,000 drones and on real machines, and what stops 10,000 |
| [node-review](decisions/node-review.md) | Check the nodes' memory accounting against `tracemalloc`, and test outcomes, not timings |
| [pushed-feed](decisions/pushed-feed.md) | The pushed feed |
| [congestion-price](decisions/congestion-price.md) | Pace views, reads and writes by one price; the lag's parts, and the feed's roofline |
| [coverage-broadcasts](decisions/coverage-broadcasts.md) | Leaders broadcast what is mapped, so that scouts read less; why a lower price is slower |
| [colour-on-large-sites](decisions/colour-on-large-sites.md) | Why `field` is not detailed: the roofline, the scouts' memory, and a pause on the ground that was not kept |
| [transit-evidence](decisions/transit-evidence.md) | Shed evidence from transit before it forces writes |
| [draining-a-backlog](decisions/draining-a-backlog.md) | A backlog of 1.5 MB, drained in 90 s: neither is reached |
| [feed-at-its-limit](decisions/feed-at-its-limit.md) | The feed at its limit |
| [return-from-an-outage](decisions/return-from-an-outage.md) | The return from a partition: what the map lacks goes first |

## Bugs

| Entry | Bug |
|---|---|
| [audit-took-a-replicas-view-for-the-tablets](bugs/audit-took-a-replicas-view-for-the-tablets.md) | The audit reported a replica's restored view as invented content |
| [automatic-task-hid-the-operators](bugs/automatic-task-hid-the-operators.md) | An automatic task kept the operator's task from its scout |
| [backlog-erased-mapped-floor](bugs/backlog-erased-mapped-floor.md) | A backlog erased floor that was already mapped |
| [cached-bases-displaced-samples](bugs/cached-bases-displaced-samples.md) | Out of range, a scout shed new surface while it kept cached bases |
| [cell-map-exceeded-a-scouts-memory](bugs/cell-map-exceeded-a-scouts-memory.md) | Scouts were stopped for their memory when the cell map began |
| [epoch-changed-no-tile-for-the-feed](bugs/epoch-changed-no-tile-for-the-feed.md) | After a second recovery on the same leader, the tablet never got its shard again |
| [healthy-nodes-stopped-for-memory](bugs/healthy-nodes-stopped-for-memory.md) | Accepted scenarios got healthy nodes stopped for their memory |
| [large-search-box-delayed-writes](bugs/large-search-box-delayed-writes.md) | A generous search box kept the tablet empty for three minutes |
| [late-radius-was-written-every-second](bugs/late-radius-was-written-every-second.md) | While acknowledgements were withheld, a scout wrote one error radius every second |
| [late-start-counted-as-a-restart](bugs/late-start-counted-as-a-restart.md) | After a late start, every scout waited 15 s for a map that did not exist |
| [lone-scout-sheds](bugs/lone-scout-sheds.md) | With little memory, a lone scout sheds samples instead of returning |
| [lone-survivor-restarts](bugs/lone-survivor-restarts.md) | A lone survivor that restarts before the seal stops its shard |
| [lost-scout-never-drains](bugs/lost-scout-never-drains.md) | A scout that was lost at its last frame never drained |
| [lost-scout-withheld-its-backlog](bugs/lost-scout-withheld-its-backlog.md) | A scout that ended lost withheld its whole backlog, and the run did not say so |
| [lost-scouts-shed-good-samples](bugs/lost-scouts-shed-good-samples.md) | Lost scouts shed good samples while they had memory |
| [partition-warning-ended-early](bugs/partition-warning-ended-early.md) | A cut-off warning ended in the middle of a partition |
| [passing-object-shed-samples](bugs/passing-object-shed-samples.md) | A passing object beside a dropped frame made exact scouts shed up to 67% of their samples |
| [planned-swarm-repaired-no-mesh](bugs/planned-swarm-repaired-no-mesh.md) | On planned flights, destroyed replicas cut the mesh for good |
| [radius-hidden-until-drift-was-proven](bugs/radius-hidden-until-drift-was-proven.md) | No error radius showed until drift was proven, and a wipe erased a late proof |
| [recovery-gave-every-blank-tile-a-feed-row](bugs/recovery-gave-every-blank-tile-a-feed-row.md) | In a large search box, a recovery got every replica stopped for its memory |
| [redundant-samples-filled-scouts](bugs/redundant-samples-filled-scouts.md) | Scouts in range shed samples, and evicted their frames for samples that added nothing |
| [replay-gave-an-acknowledged-version-away](bugs/replay-gave-an-acknowledged-version-away.md) | After a recovery, `replay` gave an acknowledged version to another delta |
| [reset-odometry-passed-for-a-late-start](bugs/reset-odometry-passed-for-a-late-start.md) | A scout whose odometry restarted at the launch position wrote from a pose 5 to 8 m off |
| [restart-forgets-lost-pose](bugs/restart-forgets-lost-pose.md) | A lost scout wrote again after a restart |
| [restart-without-tablet-or-map](bugs/restart-without-tablet-or-map.md) | Without the tablet, a scout that restarts in unmapped space writes nothing (open) |
| [restarted-drones-took-off-against-land](bugs/restarted-drones-took-off-against-land.md) | Restarted drones took off against the order to land |
| [restored-delta-closes-a-hole-of-the-merged-view](bugs/restored-delta-closes-a-hole-of-the-merged-view.md) | A returning replica restored a fallen slab over a hole that the tablet showed |
| [returned-shards-waited-for-colour](bugs/returned-shards-waited-for-colour.md) | Shards that returned from a partition waited for a timeout and for colour |
| [returning-evidence-waited-for-minutes](bugs/returning-evidence-waited-for-minutes.md) | What returns from a five-minute outage waits for minutes |
| [scout-memory-omitted-library-caches](bugs/scout-memory-omitted-library-caches.md) | A scout's memory omitted the libraries' caches |
| [second-epoch-freezes-the-tablets-view-merge](bugs/second-epoch-freezes-the-tablets-view-merge.md) | A second epoch during the tablet's view merge froze those tiles on the tablet |
| [signs-never-reached-the-tablet](bugs/signs-never-reached-the-tablet.md) | Signs, people and colour were missing even from a drained run |
| [silent-upper-shards](bugs/silent-upper-shards.md) | The tablet lost contact with upper shards that had a leader |
| [small-gains-were-never-written](bugs/small-gains-were-never-written.md) | Gains under 0.15 m² of a tile were never written |
| [small-sensor-gets-lost](bugs/small-sensor-gets-lost.md) | With an 8 x 8 sensor, exact scouts count as lost (open) |
| [superseded-batches-never-counted-as-lost](bugs/superseded-batches-never-counted-as-lost.md) | A tablet that received no batch kept trusting the shard |
| [tablet-loses-views](bugs/tablet-loses-views.md) | The tablet lost views silently, and showed older ones as current |
| [tablet-restart-forgot-a-displaced-scout](bugs/tablet-restart-forgot-a-displaced-scout.md) | After the tablet and a displaced scout had restarted, the scout wrote 12 m off |
| [tile-was-current-during-its-restoration](bugs/tile-was-current-during-its-restoration.md) | A tile was "current" while a returned replica was still restoring its deltas |
| [view-and-restored-deltas-count-twice](bugs/view-and-restored-deltas-count-twice.md) | After a recovery, the same evidence was merged as the tablet's view and as restored deltas |
| [viewer-mixes-two-runs](bugs/viewer-mixes-two-runs.md) | `view` merged two runs into one map when its directory was replaced |
| [withheld-deltas-filled-the-scout](bugs/withheld-deltas-filled-the-scout.md) | After ten minutes without a tablet, scouts on one floor shed all that they saw |
