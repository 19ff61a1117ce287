# `view` changed the uids of TAK's items

**Found by** a reading of the code. **Fixed.**

**How it showed.** Once `tilemesh view` took over from the live page, each marker was sent under a second uid, and a deletion reached only that one.

**Cause.** The uids began with `mission_id` of the status, which `view` extends so that open pages reload.

**Fix.** They begin with the new `incident_id`, which is the same for both. The uids of a live mission on real processes are unchanged.

**Test:** `test_uids_do_not_depend_on_the_server`.
