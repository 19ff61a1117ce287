# A second signal cancelled the landing

**Found by** an independent test of the clients and connectors.

**How it showed.** After SIGTERM and, 25 ms later, SIGHUP, the node exited with 130 and its drone hovered on.

**Cause.** Each signal raised. The second one ended the wait for the landing, whose `finally` stopped the MAVLink thread before it had sent `NAV_LAND`. A first signal during the closing at a mission's end did the same.

**Fix.** Only the first signal raises. The thread itself decides when it has finished, and is no daemon, so an interrupted wait does not stop it.

**Cost.** The process can take 3 s to end, whatever signals follow, except SIGKILL.

**Test.** `tests/adapters/test_refused_commands.py`.
