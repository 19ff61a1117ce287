# `replay` passed one host's directory, and `export` wrote its blank map

**Found by** an independent test of the operator's tools: "Replayed 0 deltas, all bit-exact" after 73 acknowledgements.

**Cause.** Every host has the launch disks of all nodes. Only `audit` and `recover` knew that.

**Fix.** `RunDirectory.is_remote` is the one test. `replay`, `export`, `render` and `view` refuse a launch disk that never ran here. It costs nothing.

**Tests.** Two in `tests/evaluation/test_replaced_hosts.py`, which failed before.
