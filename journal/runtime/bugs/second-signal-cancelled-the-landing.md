# A second signal cancelled the landing

**Found by** an independent test of the clients and connectors.

**How it showed.** After SIGTERM and, 25 ms later, SIGHUP, the node exited with 130 and its drone hovered on.

**Cause.** Each signal raised. The second one ended the wait for the landing, whose `finally` stopped the MAVLink thread before it had sent `NAV_LAND`. A first signal during the closing at a mission's end did the same.

**Fix.** A signal raises only while no interrupt is being handled, and a timer repeats it until then. The thread itself decides when it has finished, and is no daemon, so an interrupted wait does not stop it.

**Rejected.** Raising only for the first signal. An independent test showed that Python drops that exception in a finalizer or a ctypes callback, as while kernels load. The node then ignored every signal, and took off.

**Cost.** The process can take 3 s to end, whatever signals follow, except SIGKILL.

**Test.** `tests/adapters/test_refused_commands.py`.
