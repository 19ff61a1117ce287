# `replay` passed one host's directory, and `export` wrote its blank map

**Found by** an independent test of the operator's tools: "Replayed 0 deltas, all bit-exact" after 73 acknowledgements.

**Cause.** Every host has the launch disks of all nodes. Only `audit` and `recover` knew that.

**Fix.** `RunDirectory.is_remote` is the one test. `replay`, `export`, `render` and `view` refuse a launch disk that never ran here. It costs nothing.

**Tests.** Two in `tests/evaluation/audit/test_host_replacement.py`, which failed before.

**A regression.** An independent test found that `export` and `view` then refused a flown tablet disk that was copied without its telemetry.
A disk with a status now counts as flown (`test_flown_disk_without_telemetry_is_no_launch_disk`).
