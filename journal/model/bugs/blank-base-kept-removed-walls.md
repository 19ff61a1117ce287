# With a blank base, removed walls stayed

**Found by** the project's own checks of its known limits, which had recorded it as an expected failure.

**How it showed.** A scout looked through the place of a removed box, and retracted none of its walls.

**Cause.** An `EVIDENCE` view has no distances. Only level patches were tested at every distance that their site allows.

**Fix.** Walls get the same test, but only from within 37 degrees of their axis, since a diagonal sheet can be invisible from the side.
The merge still refuses such a retraction in a thin cell, which that view does not name.

| Share that stays after one circle, six scenes each | Blank base | Fetched base |
|---|---|---|
| A removed wall | 7% | 1% |
| Removed rubble | 19% | 0% |
| Removed posts, of which three in four are thin | 17% | 1% |

Allowing flatter views in changed cells removed nothing more. In 96 standing scenes, 5 wall patches were falsely retracted.

**Tests.** `test_removed_wall_is_retracted_on_a_blank_base` and `test_blank_base_retracts_only_a_removed_wall` in
`tests/model/test_late_reads.py`.
