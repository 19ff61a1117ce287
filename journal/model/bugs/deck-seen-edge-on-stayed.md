# A fallen deck stayed if it was seen through only at a flat angle

**Found by** the project's own checks of its known limits, which had recorded it as an expected failure.

**How it showed.** From 0.15 to 0.4 m above the deck's level and 2 m outside its tile, 32 frames retracted none of it.

**Cause.** A thin sheet can lie between two rows of rays, so a patch that is seen at under 9 degrees got no vote against it.

**Fix.** Such a vote now counts if the patch's whole sheet is level, spans at least one pixel along the view, and returns no ray there.
The camera must be in front of the sheet, at least 0.1 m from its mapped plane.

| Rule | Fallen deck, from 0.15 m | Falsely retracted |
|---|---|---|
| Before | Stays | 512 patches in 420 flat views of standing scenes |
| Any camera 0.1 m from the plane | Goes | Up to 77% of a standing shelf, and 46% of a ramp |
| The sheet spans a pixel and returns no ray | Goes | 849 patches; the excess was on slopes, with the camera in their plane |
| **That, on level sheets only** | Goes | 515 patches |

**What stays.** From 0.1 m, the distance is within the errors of the map and the pose, and the deck stays. The rule also does nothing
for a slope, or where standing floor of the same tile lies along the ray.

**Replaced.** That rule could not be finished: from 0.05 m above a deck, a fallen deck and a standing thin sheet give the same frames, and the camera's
height over the mapped deck is itself uncertain by that much. Once floor could be verified, "undecided" became an answer. An edge-on frame that sees
through a floor patch now raises its `drop_score` to `DOUBT_SCORE` in three steps, and a hit resets it. Nine such patches make the scout read the tile.
If the view has verified floor there, section 9 of the delta clears it as of the scout's latest frame; otherwise the scores are reset and nothing is
sent. The sheet rule was removed with it, so a deck that was seen through only from 0.15 to 0.4 m stayed drawn whole, unverified.

**Both.** An independent check ran the five cases that had been dropped for that. They were not wrong: the frames decide them, and a route
may cross unverified floor. The sheet rule is back, and the doubt covers what it leaves undecided. The tests of both pass together.

At first 0.05 m still failed: the view had rounded the deck to above the camera, which then counted as behind it and cast no vote.

**Tests.** `test_fallen_deck_that_is_seen_edge_on_is_no_longer_verified`, `test_edge_on_frames_unverify_only_a_fallen_slab` and
`test_flat_frames_keep_a_standing_sheet`, in `tests/model/test_late_reads.py`.
