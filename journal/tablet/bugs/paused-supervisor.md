# While its supervisor was paused, the tablet served a frozen status as current

**Found by** an independent test of the clients.

**How it showed.** 80 s after SIGSTOP of the supervisor, seven dead drones were in contact and 30 outdated tiles were current.

**Cause.** A thread of the tablet's process kept reporting the supervisor's last time, and the server took each report for a sign
of life.

**Fix.** A time that has not changed is not reported, except before the launch. The server then continues the time by itself,
as it does for a paused tablet.

**Cost.** None.

**Test.** `test_mission_time_that_stands_still_is_no_sign_of_life` in `tests/viewer/server/test_process.py`, which failed before.
