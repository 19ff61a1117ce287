# Runtime

Drivers, hosts, clocks and commands.

## Decisions

| Entry | Decision |
|---|---|
| [drivers](decisions/drivers.md) | Enforce all limits in one class that reads no clock, for processes and the simulator |
| [steered-flight](decisions/steered-flight.md) | Resolve each flight command into a complete leg, in shared memory and in a log that the scorer follows |
| [kernel-cache](decisions/kernel-cache.md) | Key each cached kernel by everything that it embeds |
| [first-start](decisions/first-start.md) | Compile kernels on all cores, and build the ground truth during the flight |
| [launch-ids](decisions/launch-ids.md) | Launch ids, and mission time from beacons |
| [incident](decisions/incident.md) | Tablets hold the site's history, and each sortie has its own range of epochs |
| [driver-loop](decisions/driver-loop.md) | Four device interfaces and one loop, and one medium access for simulated and plain radios |
| [adapters](decisions/adapters.md) | UDP, MAVLink and ROS 2 adapters, and MuJoCo as their counterpart |
| [overlapping-sorties](decisions/overlapping-sorties.md) | A later sortie's scouts join the open logs, and its replicas start the next ones |
| [thousand-processes](decisions/thousand-processes.md) | `field-1000` as 1,001 processes, on one host and on eight |
| [atomic-sorties](decisions/atomic-sorties.md) | One rename commits a sortie |
| [manifest](decisions/manifest.md) | A manifest says what a checkpoint includes, and travels with the plan |
| [archive-transport](decisions/archive-transport.md) | Getting every log to two tablets while the map grows |

## Bugs

| Entry | Bug |
|---|---|
| [absent-drones-blocked-the-udp-radio](bugs/absent-drones-blocked-the-udp-radio.md) | Absent drones blocked the datagrams to present ones |
| [acknowledgements-starved-behind-the-archive](bugs/acknowledgements-starved-behind-the-archive.md) | With a radio time, acknowledgements starved |
| [archive-stalled-single-shards](bugs/archive-stalled-single-shards.md) | The archive's new queue stalled single shards |
| [archived-deltas-were-not-offered-again](bugs/archived-deltas-were-not-offered-again.md) | Archived deltas were never offered again |
| [arducopter-could-not-take-off-upstairs](bugs/arducopter-could-not-take-off-upstairs.md) | ArduCopter could not take off on another floor |
| [arducopter-ignored-the-companions-death](bugs/arducopter-ignored-the-companions-death.md) | ArduCopter's failsafe ignored the death of the companion computer |
| [audit-lacked-the-logs-of-lost-disks](bugs/audit-lacked-the-logs-of-lost-disks.md) | The audit lacked the logs of lost disks |
| [backward-clock-froze-a-node](bugs/backward-clock-froze-a-node.md) | A driver's clock that was corrected backwards froze its node |
| [bench-test-passed-for-a-restart](bugs/bench-test-passed-for-a-restart.md) | A new launch after a bench test counted as a restart (narrowed) |
| [change-backups-filled-the-entrance](bugs/change-backups-filled-the-entrance.md) | After a collapse, the tablets' backups of the changes filled the entrance's radios |
| [checkpoint-views-lacked-their-radius](bugs/checkpoint-views-lacked-their-radius.md) | Views from a checkpoint showed the least error radius |
| [clock-offsets](bugs/clock-offsets.md) | A host whose clock was ahead of the air's saved nothing |
| [clock-past-the-end-refused](bugs/clock-past-the-end-refused.md) | A host whose clock was past the mission's end could not join it |
| [collect-dropped-records](bugs/collect-dropped-records.md) | `collect` dropped histories and flights, and took the wrong disk |
| [collect-hid-a-dead-host](bugs/collect-hid-a-dead-host.md) | `collect` called a run valid although a host had died |
| [collect-lost-a-second-tablets-data](bugs/collect-lost-a-second-tablets-data.md) | `collect` lost data of a second host that had run the tablet |
| [collect-missed-a-death-in-the-last-sortie](bugs/collect-missed-a-death-in-the-last-sortie.md) | `collect` missed the death of all hosts in the last sortie |
| [collect-takes-the-disk-of-a-host-without-radio](bugs/collect-takes-the-disk-of-a-host-without-radio.md) | `collect` took the disks of a host that had no radio, because it started last |
| [collect-took-a-partitioned-hosts-disk](bugs/collect-took-a-partitioned-hosts-disk.md) | `collect` took the disks of a replaced host that ran on without a network |
| [collect-took-a-replacements-smaller-map](bugs/collect-took-a-replacements-smaller-map.md) | `collect` took the smaller map of a dead tablet's replacement |
| [confirmed-entries-did-not-replay](bugs/confirmed-entries-did-not-replay.md) | A tablet confirmed entries that its disk could not replay |
| [corrected-clock-ended-a-hardware-node](bugs/corrected-clock-ended-a-hardware-node.md) | A hardware node ended early after a clock correction, and a second launch returned silently |
| [damaged-byte-blocks-start](bugs/damaged-byte-blocks-start.md) | One damaged byte kept a node from ever starting |
| [damaged-history-was-skipped](bugs/damaged-history-was-skipped.md) | A damaged checkpoint or archive was skipped silently |
| [deleted-database-counts-as-copy](bugs/deleted-database-counts-as-copy.md) | A running replica whose database was deleted still counted as a copy |
| [displaced-radios](bugs/displaced-radios.md) | A replaced host that returned for a moment silenced its replacement |
| [documents-contradicted-each-other](bugs/documents-contradicted-each-other.md) | The documents contradicted each other |
| [drain-ended-on-two-copies](bugs/drain-ended-on-two-copies.md) | A run counted as drained while a shard had two copies and spare replicas |
| [drained-without-the-tablet](bugs/drained-without-the-tablet.md) | A run was "drained" when it was not, and the reverse |
| [drone-hovered-after-the-mission](bugs/drone-hovered-after-the-mission.md) | A drone that restarted in the air after the mission's end hovered |
| [earlier-clock-after-restart](bugs/earlier-clock-after-restart.md) | A tablet that restarted with an earlier clock showed dead drones as in contact |
| [earlier-releases-refused](bugs/earlier-releases-refused.md) | `node` and `report` refused the data of earlier releases |
| [earlier-run-scored-against-other-colours](bugs/earlier-run-scored-against-other-colours.md) | `report` scored an earlier release's run against other colours |
| [earlier-run-without-report-scored-against-other-flights](bugs/earlier-run-without-report-scored-against-other-flights.md) | An earlier release's run without its report was scored against other flights |
| [equal-udp-ports-heard-nothing](bugs/equal-udp-ports-heard-nothing.md) | Hosts with equal UDP ports heard nothing |
| [estimator-reset-moved-the-drone](bugs/estimator-reset-moved-the-drone.md) | A reset of the estimator moved the drone |
| [failed-file-call-ended-a-process](bugs/failed-file-call-ended-a-process.md) | One failed file call ended a node, the page or a host |
| [files-of-another-mission](bugs/files-of-another-mission.md) | A plan copied over the last one showed the old building and its victims |
| [flipped-digit-skipped-the-mission](bugs/flipped-digit-skipped-the-mission.md) | One flipped digit in a telemetry file could skip the mission |
| [flipped-telemetry-blocked-a-host](bugs/flipped-telemetry-blocked-a-host.md) | One flipped bit in a node's telemetry kept its host from starting |
| [foreign-radio-frame](bugs/foreign-radio-frame.md) | A foreign frame made plain radios transmit on a channel outside the plan |
| [handover-counted-a-delta-twice](bugs/handover-counted-a-delta-twice.md) | A joined scout's unanswered delta was merged twice across the handover |
| [handover-dropped-samples](bugs/handover-dropped-samples.md) | Joined scouts dropped what they had seen while no log was open |
| [handover-file-ended-nodes](bugs/handover-file-ended-nodes.md) | A failed look for the handover's file ended a node |
| [hardware-drain](bugs/hardware-drain.md) | On the hardware API, scouts sensed and flew to the last instant |
| [history-behind-a-killed-simulation](bugs/history-behind-a-killed-simulation.md) | After a killed simulation, the audit reported invented deltas |
| [host-crashed-beside-another-sortie](bugs/host-crashed-beside-another-sortie.md) | A host crashed beside one that had the earlier plan |
| [host-died-in-the-last-seconds](bugs/host-died-in-the-last-seconds.md) | `collect` did not name a host that died in the last 5 s |
| [host-names](bugs/host-names.md) | A host with a new address was never joined, and a vanished name blocked every start |
| [host-synced-a-temporary-file](bugs/host-synced-a-temporary-file.md) | A host ended on another config's temporary file |
| [host-with-other-weights](bugs/host-with-other-weights.md) | A host with other model weights counted as a copy of deltas that it refused |
| [incidents-lost-acknowledged-deltas](bugs/incidents-lost-acknowledged-deltas.md) | An incident lost acknowledged deltas, or stopped acknowledging |
| [interrupt-locked-the-radio](bugs/interrupt-locked-the-radio.md) | An interrupt could hang a node on devices |
| [interrupted-host-ends-page](bugs/interrupted-host-ends-page.md) | After Ctrl-C and a restart, open pages kept an old map as the final one |
| [interrupted-sortie-blocked-a-tablet](bugs/interrupted-sortie-blocked-a-tablet.md) | An interrupted `sortie` left a tablet with half of a sortie |
| [kernels-compiled-in-flight](bugs/kernels-compiled-in-flight.md) | Scouts compiled kernels in flight, and the page waited for the compiler |
| [killed-node-process](bugs/killed-node-process.md) | A node's killed process stayed down, and no command could start it |
| [killed-run-could-not-be-audited](bugs/killed-run-could-not-be-audited.md) | A run that was killed after its radios had stopped could not be audited |
| [late-driver-counted-as-restarted](bugs/late-driver-counted-as-restarted.md) | A driver that started 5 s late counted as restarted |
| [later-sorties-wrote-wrongly-or-nothing](bugs/later-sorties-wrote-wrongly-or-nothing.md) | A later sortie wrote its placement error, or nothing |
| [launch-set-observation-times-back](bugs/launch-set-observation-times-back.md) | Every launch set observation times back |
| [marker-copies](bugs/marker-copies.md) | Saved markers were lost with the tablet's disk |
| [missed-launch](bugs/missed-launch.md) | A newly installed host missed the launch, and said that it had started in time |
| [missing-thermal-pixels-were-readings](bugs/missing-thermal-pixels-were-readings.md) | Missing pixels of an integer thermal image counted as readings |
| [odd-readings](bugs/odd-readings.md) | One odd value from a driver or a caller ended a node, the report or the interpreter |
| [one-tablet-is-one-copy](bugs/one-tablet-is-one-copy.md) | Between sorties, one tablet's disk was the only copy, and nothing said so |
| [operator-commands-hid-failures](bugs/operator-commands-hid-failures.md) | `plan`, `recover` and `collect` hid four failures |
| [page-address-after-restart](bugs/page-address-after-restart.md) | A restart of the tablet's host locked out every client |
| [paused-node-outlived-its-host](bugs/paused-node-outlived-its-host.md) | A paused node outlived its killed host in a container |
| [plans-had-no-checksum](bugs/plans-had-no-checksum.md) | A flipped bit in a plan or a launch record was read as a valid value |
| [pose-errors-add-up-over-sorties](bugs/pose-errors-add-up-over-sorties.md) | Pose errors add up after about 20 sorties (open) |
| [power-cut-emptied-telemetry](bugs/power-cut-emptied-telemetry.md) | A real power cut made a run impossible to audit |
| [power-cut-ended-the-salvage](bugs/power-cut-ended-the-salvage.md) | A power cut during the salvage of a damaged database lost its whole log |
| [read-only-run-directory](bugs/read-only-run-directory.md) | A write-protected run was unreadable, and reported as lost data |
| [readable-mission-key](bugs/readable-mission-key.md) | `plan` could leave the mission key readable by all users |
| [reboot-of-all-hosts-hid-the-outage](bugs/reboot-of-all-hosts-hid-the-outage.md) | A reboot of all hosts removed the outage from every age |
| [reboot-skipped-a-sortie](bugs/reboot-skipped-a-sortie.md) | After one tablet's reboot, the swarm skipped its sortie |
| [recover-ignored-the-archive](bugs/recover-ignored-the-archive.md) | `recover` gave up on a shard that the tablet had archived |
| [refused-command-landed-the-drone](bugs/refused-command-landed-the-drone.md) | A refused command landed the flying drone for good |
| [reliable-images-lost-the-pose](bugs/reliable-images-lost-the-pose.md) | `sensor.is_reliable` gave no frame with MAVROS |
| [restart-erased-a-hosts-result](bugs/restart-erased-a-hosts-result.md) | Repeating `node` overwrote the host's result, so an invalid run became valid |
| [restored-tablet-repeated-a-sortie](bugs/restored-tablet-repeated-a-sortie.md) | A tablet that was restored from a backup repeated a sortie |
| [rollback-after-host-restart](bugs/rollback-after-host-restart.md) | A host's restart turned a scenario's rollback into a wipe |
| [second-battery-hid-the-first](bugs/second-battery-hid-the-first.md) | A second battery hid the first |
| [second-signal-cancelled-the-landing](bugs/second-signal-cancelled-the-landing.md) | A second signal cancelled the landing |
| [second-tablet-launched-the-drones](bugs/second-tablet-launched-the-drones.md) | Starting a second tablet made the drones take off |
| [slow-physics-grounded-the-swarm](bugs/slow-physics-grounded-the-swarm.md) | A slow host grounded the whole MuJoCo swarm |
| [sortie-adopted-a-foreign-database](bugs/sortie-adopted-a-foreign-database.md) | `sortie` adopted another mission's map |
| [sortie-moved-the-tablets-addresses](bugs/sortie-moved-the-tablets-addresses.md) | `sortie` moved the tablets to drones' addresses |
| [sortie-took-a-region-without-tiles](bugs/sortie-took-a-region-without-tiles.md) | `sortie` took a region without a tile |
| [spare-could-not-adopt-a-joined-sortie](bugs/spare-could-not-adopt-a-joined-sortie.md) | A spare tablet could not adopt a sortie that joins another |
| [tablet-behind-showed-verified-floor](bugs/tablet-behind-showed-verified-floor.md) | A tablet that was behind showed fallen floors as verified |
| [two-boots-on-one-disk](bugs/two-boots-on-one-disk.md) | `run_node` started on a disk that another process was using |
| [unfinished-mission-not-collected](bugs/unfinished-mission-not-collected.md) | A mission whose hosts were all down at its end could not be collected |
| [unread-serial-port-froze-the-node](bugs/unread-serial-port-froze-the-node.md) | A serial port that was not read froze the node |
| [upgraded-site-applied-a-delta-twice](bugs/upgraded-site-applied-a-delta-twice.md) | An upgraded site applied a delta twice |
| [verdicts-ignored-other-sorties](bugs/verdicts-ignored-other-sorties.md) | `audit` and `recover` judged one sortie by itself |
| [view-merge-erased-verified-floor](bugs/view-merge-erased-verified-floor.md) | One tablet's outage erased most verified floor on all tablets |
