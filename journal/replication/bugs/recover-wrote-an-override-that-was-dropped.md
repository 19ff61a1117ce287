# `recover` announced a takeover, but the survivor dropped the override

**Found by** an independent test of the recovery fixes.

**How it showed.** On the survivor's host, `recover` printed "takes over" and exited with 0, but the shard got no leader. The survivor
was a former follower with a corrupt log entry, or a stopped member without which the others had gone on.

**Cause.** `is_override_valid` took any configuration newer than the override's for a repair after the command. In the first case,
the command had discarded the stored configuration with the damaged log, and named the one from before launch. In the second, the
survivor learned the lost members' last configuration from the tablet at its start.

**Fix.** The diagnosis uses the stored configuration of a damaged log too. A newer configuration counts as a repair only if the
survivor follows a leader, or a leader has named or dismissed it since its start. Until then it probes the members, so it finds a live one.

| Option | Why it was rejected, by reasoning |
|---|---|
| Read the configuration again in `write_override` | It would hide a repair made while the command waits for confirmation |
| Ignore configurations | A member that a live leader has dropped would depose that leader |

**Cost.** A survivor that hears the tablet but no leader for 12 s after its start now takes over, as an isolated one always did.

**Three more causes,** the last two found by reading the first:

| The stopped survivor | Fix |
|---|---|
| Learned from the tablet of a later epoch than the command saw | That too counts only if it hears a leader. An epoch that it has begun itself always counts, since its disk is then an old one |
| Had a corrupt tile or outcome, so its applied index began at 0 | Only a higher index voids the override |
| Had a damaged page, and the salvage left the override behind | The salvage copies it with the log |

**The opposite error.** An independent test then let the shard heal after the command, and started the survivor during a partition. It
heard of the repair from the tablet, and still took over. Only time tells that from the case above. So the override names the mission
time of the command, and `PeerState` says when a leader delivered the configuration. A later one counts as a heard leader. A wrong clock
can only void an override, or leave it as it was. That test's script then saw no recovery and no archive.

A restart of the tablet brought that error back, on separate processes, since the time was only in memory. Each voter now stores it with its
configuration, in a trailing field of its record.

**Isolation and wrong clocks** still let it take over. A stopped survivor now counts its 12 s only while the tablet or another replica has a route:
alone, it could not commit anyway. A command's time that is unknown, or still in the future, no longer excuses a newer configuration. With a reset
and a fast clock, the script on separate processes then saw no recovery. The cost is that an outdated survivor with such a clock needs the
command again once it runs.

**What stays.** A survivor takes over if it reaches only nodes that know nothing of the repair, or if the clock was fast by less than the time until
its start, which two tests expect. The other side's deltas are then restored. A survivor whose disk is from before its own earlier recovery, of which no history here knows, still drops the override.

**Tests.** `tests/replication/test_override_validity.py`, in both directions.
