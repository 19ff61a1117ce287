# A host with a new address was never joined, and a vanished name blocked every start

**Found by** an independent test of the operator's tools, as two cases.

**How it showed.** The tablet's host returned under a new IP address, and got no view of 377 later deltas. And while a dead host's
name did not resolve, every other `tilemesh node` ended with exit code 2.

**Cause.** Each start resolved all names once, and required all of them.

**Fix.** A thread resolves the names of the lower hosts every 2 s, into memory that the supervisor shares. The supervisor cannot do
that itself: a lookup can block for seconds, and it must stay single-threaded to fork. A name that does not resolve is an
unreachable host.

**Cost.** A misspelt name of another host is now a warning, not an error.

**Test.** `test_host_whose_name_resolves_only_later_and_then_changes_is_joined` in `tests/runtime/hosts/test_host_restarts.py`, which failed
before. In the first case, the tablet now gets 202 views.
