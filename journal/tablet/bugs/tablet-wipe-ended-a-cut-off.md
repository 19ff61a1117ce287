# The tablet's wipe ended "Cut off" while all scouts were out of range

**Found** by an independent test of the page's warnings. After the wipe, 48 of 48 tiles were current or "not mapped yet", 100 s into
the scouts' dropout.

**Cause.** Drones that were never heard counted only against floors without any heard drone, and a landed replica made the floor heard.

**Fix.** Once no new drone has joined for a silence timeout, a mapped floor on which this disk has heard no scout is cut off while
any scout is unheard.

**Cost.** A wiped tablet cannot tell a destroyed scout from one out of range, so such a floor stays cut off until a scout reports
from it. During that first timeout, tiles can still show as current.

**Test:** `test_floor_stays_untrusted_through_a_wipe_while_its_scouts_are_out_of_range` in `tests/viewer/freshness/test_warnings.py`.
