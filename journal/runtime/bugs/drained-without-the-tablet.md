# A run was "drained" when it was not, and the reverse

An independent check of clients' histories found both. With the tablet out of range, a run ended as drained while 32 of 32 tiles
lacked acknowledged versions. Above `--speed 4`, an idle swarm ran to its timeout.

**Causes.** A tablet and a leader that have lost each other both look idle. And the supervisor read telemetry every 0.5 wall
seconds, while a record expires after 4 mission seconds.

**Fix.** Once all nodes look idle, the driver compares the acknowledged versions in the histories with those that the tablet has
read. Requiring recent contact on the tablet was the alternative, but would still trust the nodes' own opinion. Only events that are
a second old count, so that any number of workers ends at the same time. Telemetry is read by mission time.

**Test.** `tests/runtime/test_drain.py`. In the original cases no tile lacks a version, and the fast run drains at 53 s instead of
ending at 220 s.
