# A restart of the tablet's host locked out every client

**Found by** an independent test of the clients.

**How it showed.** After `tilemesh node` was repeated, open pages and programs got 401.

**Cause.** Each start drew a new token. Without `--port` it also drew a new port, which the first case had not shown.

**Fix.** For a planned mission, both are derived from the mission key, so they also outlast a wiped or replaced host. If another
program holds that port, a free one is used. `view` and `simulate` keep random tokens, since anyone can derive a simulation's key
from its seed.

**Cost.** A restart no longer revokes a leaked token. A hardware driver must pass `directory` to `create_endpoint`.

**Test.** `test_address_of_a_planned_missions_page_outlasts_a_restart` in `tests/runtime/hosts/test_host_restarts.py`. It uses the new
parameter, so only the first case, on real processes, shows the old behaviour.
