# A host's restart turned a scenario's rollback into a wipe

**Found by** an independent test of the operator's tools.

**How it showed.** The replica came back with an empty disk, while the report said "rollback".

**Cause.** An interrupted host deleted its snapshots, and a host that was down at their time never took them.

**Fix.** They stay until the mission ends, and a restart takes those that it missed. Its disks cannot have changed meanwhile.

**Cost.** A mission that is abandoned leaves its snapshots in the directory.

**Test.** `test_restart_of_the_host_does_not_turn_a_rollback_into_a_wipe` in `tests/runtime/hosts/test_host_restarts.py`, which failed before.
