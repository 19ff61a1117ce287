# One uncopied marker makes a restarted tablet read all copies again

**Found by** an independent test of a record of clients' requests.

**How it showed.** With 400 markers of 500 characters at 30% loss, programs got 503 for 94 s instead of 8 s, and the new marker got no copy meanwhile.

**Cause.** A replica announces one digest of all its records. After a restart, the tablet knows only the digest of its own, which differs by that marker.

**Not fixed.** Digests of key ranges would bound the read, but change the protocol. No answer is wrong, and the wait is announced.

**Test.** `test_restarted_tablet_does_not_read_the_markers_that_it_has`, an expected failure.

[The registers](../decisions/operator-registers.md) have since replaced this mechanism.
