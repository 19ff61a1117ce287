# Walls are older than their tile's time

**Found by** a review of the project's records. **Open,** and not attempted.

**Cause.** A storey's time is the one that 85% of its surface reaches. Only the floor has a list of older squares. With 100%, a block that no scout can see would keep its tile old for good.
A fix needs the same list for walls and ceilings, which changes the feed's messages.

**Test:** `test_time_of_a_tile_holds_for_a_wall_that_was_not_seen_again`, an expected failure.
