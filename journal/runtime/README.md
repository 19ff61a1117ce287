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

## Bugs

| Entry | Bug |
|---|---|
| [backward-clock-froze-a-node](bugs/backward-clock-froze-a-node.md) | A driver's clock that was corrected backwards froze its node |
| [bench-test-passed-for-a-restart](bugs/bench-test-passed-for-a-restart.md) | A new launch after a bench test counted as a restart (narrowed) |
| [clock-offsets](bugs/clock-offsets.md) | A host whose clock was ahead of the air's saved nothing |
| [clock-past-the-end-refused](bugs/clock-past-the-end-refused.md) | A host whose clock was past the mission's end could not join it |
| [collect-dropped-records](bugs/collect-dropped-records.md) | `collect` dropped histories and flights, and took the wrong disk |
| [collect-hid-a-dead-host](bugs/collect-hid-a-dead-host.md) | `collect` called a run valid although a host had died |
| [collect-lost-a-second-tablets-data](bugs/collect-lost-a-second-tablets-data.md) | `collect` lost data of a second host that had run the tablet |
| [collect-takes-the-disk-of-a-host-without-radio](bugs/collect-takes-the-disk-of-a-host-without-radio.md) | `collect` took the disks of a host that had no radio, because it started last |
| [collect-took-a-partitioned-hosts-disk](bugs/collect-took-a-partitioned-hosts-disk.md) | `collect` took the disks of a replaced host that ran on without a network |
| [collect-took-a-replacements-smaller-map](bugs/collect-took-a-replacements-smaller-map.md) | `collect` took the smaller map of a dead tablet's replacement |
| [corrected-clock-ended-a-hardware-node](bugs/corrected-clock-ended-a-hardware-node.md) | A hardware node ended early after a clock correction, and a second launch returned silently |
| [damaged-byte-blocks-start](bugs/damaged-byte-blocks-start.md) | One damaged byte kept a node from ever starting |
| [deleted-database-counts-as-copy](bugs/deleted-database-counts-as-copy.md) | A running replica whose database was deleted still counted as a copy |
| [displaced-radios](bugs/displaced-radios.md) | A replaced host that returned for a moment silenced its replacement |
| [documents-contradicted-each-other](bugs/documents-contradicted-each-other.md) | The documents contradicted each other |
| [drain-ended-on-two-copies](bugs/drain-ended-on-two-copies.md) | A run counted as drained while a shard had two copies and spare replicas |
| [drained-without-the-tablet](bugs/drained-without-the-tablet.md) | A run was "drained" when it was not, and the reverse |
| [earlier-clock-after-restart](bugs/earlier-clock-after-restart.md) | A tablet that restarted with an earlier clock showed dead drones as in contact |
| [earlier-releases-refused](bugs/earlier-releases-refused.md) | `node` and `report` refused the data of earlier releases |
| [earlier-run-scored-against-other-colours](bugs/earlier-run-scored-against-other-colours.md) | `report` scored an earlier release's run against other colours |
| [earlier-run-without-report-scored-against-other-flights](bugs/earlier-run-without-report-scored-against-other-flights.md) | An earlier release's run without its report was scored against other flights |
| [files-of-another-mission](bugs/files-of-another-mission.md) | A plan copied over the last one showed the old building and its victims |
| [flipped-digit-skipped-the-mission](bugs/flipped-digit-skipped-the-mission.md) | One flipped digit in a telemetry file could skip the mission |
| [flipped-telemetry-blocked-a-host](bugs/flipped-telemetry-blocked-a-host.md) | One flipped bit in a node's telemetry kept its host from starting |
| [foreign-radio-frame](bugs/foreign-radio-frame.md) | A foreign frame made plain radios transmit on a channel outside the plan |
| [hardware-drain](bugs/hardware-drain.md) | On the hardware API, scouts sensed and flew to the last instant |
| [history-behind-a-killed-simulation](bugs/history-behind-a-killed-simulation.md) | After a killed simulation, the audit reported invented deltas |
| [host-died-in-the-last-seconds](bugs/host-died-in-the-last-seconds.md) | `collect` did not name a host that died in the last 5 s |
| [host-names](bugs/host-names.md) | A host with a new address was never joined, and a vanished name blocked every start |
| [host-with-other-weights](bugs/host-with-other-weights.md) | A host with other model weights counted as a copy of deltas that it refused |
| [incidents-lost-acknowledged-deltas](bugs/incidents-lost-acknowledged-deltas.md) | An incident lost acknowledged deltas, or stopped acknowledging |
| [interrupted-host-ends-page](bugs/interrupted-host-ends-page.md) | After Ctrl-C and a restart, open pages kept an old map as the final one |
| [killed-node-process](bugs/killed-node-process.md) | A node's killed process stayed down, and no command could start it |
| [later-sorties-wrote-wrongly-or-nothing](bugs/later-sorties-wrote-wrongly-or-nothing.md) | A later sortie wrote its placement error, or nothing |
| [marker-copies](bugs/marker-copies.md) | Saved markers were lost with the tablet's disk |
| [missed-launch](bugs/missed-launch.md) | A newly installed host missed the launch, and said that it had started in time |
| [odd-readings](bugs/odd-readings.md) | One odd value from a driver or a caller ended a node, the report or the interpreter |
| [operator-commands-hid-failures](bugs/operator-commands-hid-failures.md) | `plan`, `recover` and `collect` hid four failures |
| [page-address-after-restart](bugs/page-address-after-restart.md) | A restart of the tablet's host locked out every client |
| [pose-errors-add-up-over-sorties](bugs/pose-errors-add-up-over-sorties.md) | Pose errors add up after about 20 sorties (open) |
| [power-cut-emptied-telemetry](bugs/power-cut-emptied-telemetry.md) | A real power cut made a run impossible to audit |
| [power-cut-ended-the-salvage](bugs/power-cut-ended-the-salvage.md) | A power cut during the salvage of a damaged database lost its whole log |
| [read-only-run-directory](bugs/read-only-run-directory.md) | A write-protected run was unreadable, and reported as lost data |
| [readable-mission-key](bugs/readable-mission-key.md) | `plan` could leave the mission key readable by all users |
| [restart-erased-a-hosts-result](bugs/restart-erased-a-hosts-result.md) | Repeating `node` overwrote the host's result, so an invalid run became valid |
| [rollback-after-host-restart](bugs/rollback-after-host-restart.md) | A host's restart turned a scenario's rollback into a wipe |
| [two-boots-on-one-disk](bugs/two-boots-on-one-disk.md) | `run_node` started on a disk that another process was using |
| [unfinished-mission-not-collected](bugs/unfinished-mission-not-collected.md) | A mission whose hosts were all down at its end could not be collected |
