# Behind a relay that hovers, a floor without its own relay had "No contact" for good

**Found** by an independent test of the page's warnings, with autopilots that hold the replicas' stations in the air. The top floor's
16 tiles stayed stale for 160 s, while its scout was in contact.

**Cause.** A flying relay flagged every report that it forwarded as carried, and such a report never confirms a floor.

**Fix.** It stops flagging once it has stayed within 5 m, on one floor, for a silence timeout. Flagging only after a change of
floor would also have trusted a relay that is flying towards the stairs. A relay that keeps circling more widely still flags.

**Test:** `test_floor_behind_a_hovering_relay_is_heard` in `tests/viewer/freshness/test_warnings.py`.
