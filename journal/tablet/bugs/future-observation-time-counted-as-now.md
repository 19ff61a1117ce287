# After a wipe, tiles of scouts whose clocks were ahead counted as just observed

**Found** by an independent test through the hardware API. With clocks 90 s ahead and no frame after 30 s, the tablet's wipe moved
the floor's observation time from 22 to 99 s, which ended its age warning.

**Cause.** A view's observation time is on the scout's clock, and the tablet clamped it to its own time.

**Fix (partial).** The tablet ignores a time more than 2 s in the future. Once the evidence is older than the skew, its time looks
valid, and its age is too low by the skew. Correcting that needs each writer's clock offset, which a view does not carry.
In the first case the floor now keeps its age warning, but 8 of 22 tiles still look fresh.

**Second fix.** A time in the future also shows a lower bound of that clock's lead. The tablet keeps the largest one on the markers'
holders, and subtracts it from every view's time, also from those that arrived before the record. That overstates the ages of the other
scouts' tiles by the lead, and costs nothing with right clocks. A lead stays unknown if all its evidence arrives later than the lead is long.

**Test:** `test_lead_of_a_fast_clock_outlasts_a_wipe`, and `test_evidence_from_a_fast_clock_does_not_look_fresh_after_a_wipe` in `tests/viewer/freshness/test_warnings.py`. Its case with
25 s, in which the clock is fast only after the wipe, is an expected failure.
