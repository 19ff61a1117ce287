# `recover` took other hosts' launch disks for current ones

**Found by** an independent test of the operator's tools: 155 of 470 acknowledged deltas that a live member on another host held were
lost. A test of consensus then showed the same for the tablet: its launch disk counted as a live voter, `--lost tablet` was refused, and
stalled shards "could heal by themselves".

**Cause.** Every host has a copy of the planned directory, with the launch disks of all nodes. The command read each as an intact
replica with no entries.

**Fix.** In a planned directory, only nodes that have written telemetry there are local. A shard is refused while one of its members
is remote, foreign or unreadable for a cause other than proven damage, unless `--lost` names it. `--lost` accepts the tablet. The stated
loss says how many scouts' histories it omits.

A refusal alone leaves no way forward when two members survive on two hosts and the tablet is gone. Naming a live replica as lost
is now safe, since it [restores its deltas](recovery-reuses-versions.md).

**Cost.** That case takes a second command. Remote witnesses are taken to be unchanged, so a stall that only their restarts cause needs `--shard`.

**Tests.** `test_command_refuses_while_a_member_runs_on_another_host`, `test_command_refuses_while_a_members_disk_cannot_be_opened` and
`test_command_recovers_once_the_tablet_is_named_as_lost` in `tests/replication/test_override.py`.
