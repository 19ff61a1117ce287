# What returns from a five-minute outage waits for minutes

**Found by** an independent test of faults at full size.

**How it showed.** After five floors of `field` had been partitioned for 300 s, the map was usable only 120 to 200 s after their return. The backlogs of `pollard-dropout` reached a third of 1.5 MB, and were not empty after 160 s.

**Cause.** Old evidence was all due at once, so reads of mapped tiles filled the relays. Scouts searched for minutes for shards that had moved, although they heard their leaders' coverage.
In `pollard-dropout`, the backlogs for the lower floors queue at a relay that is also a hot leader.

**Fix.** Partly: [paced refinements, and leaders that are found by their coverage](../decisions/return-from-an-outage.md) bring the partition to 75 s. Three [attempts at the backlogs](../decisions/draining-a-backlog.md) failed.

**Cost.** Minor gains on mapped tiles are written at under half the rate once the scouts have landed.

**Tests.** `tests/nodes/scout/test_return_from_outage.py` and `tests/network/test_full_relay.py`. The room for 1.5 MB and the route around a full relay are expected failures.
