# The notice of a lost region stayed after its restoration

**Found by** a test of Look again. **Fixed.**

**How it showed.** The page said that a request was no longer in force, while it was again.

**Cause.** The page stopped watching a region once it had missed it.

**Fix.** It removes the notice, and watches the region again, once the region in force covers its tiles.

**Test:** `test_notice_of_a_lost_region_ends_once_it_is_restored`.
