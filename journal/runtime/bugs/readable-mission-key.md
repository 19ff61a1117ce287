# `plan` could leave the mission key readable by all users

**Found by** an independent test of the clients.

**How it showed.** After `plan` into a directory that already had `configs/`, every config had mode 644.

**Cause.** Only the directory protected the configs, and `mkdir` sets the mode only of a new one.

**Fix.** Each config is created anew with mode 600, before the key is written. `chmod` would not do, since another user may hold
an existing file open. `plan.json`, the only other file with the key, already had that mode, and `plan` refuses a directory that
has one.

**Cost.** None.

**Test.** `test_only_the_owner_can_read_a_file_with_the_mission_key` in `tests/runtime/hosts/test_deployment.py`, which failed before.
