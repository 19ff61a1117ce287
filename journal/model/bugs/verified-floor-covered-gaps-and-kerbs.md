# Verified floor covered lone gaps, narrow kerbs and low bars

**Found by** an independent test of the map's answers: 11 of 12 openings of 0.17 m lay in verified pixels, and routes over kerbs of 0.13 m and through bars at 0.1 m were wholly verified.

**Causes.** The test for gaps was calibrated for a grating, whose pits fill a pixel. Heights were compared on both sides of a pixel, which are equal around a ridge. No return under 0.15 m was a hit.

**Fix, cost and what failed:** [the decision](../decisions/lone-gaps-and-low-obstacles.md).

**Tests:** in `tests/model/test_verification.py`, `test_lone_gap_of_15_cm_is_never_verified`, `test_narrow_kerb_or_low_bar_is_never_verified`, `test_short_rod_is_never_verified` and
`test_lone_gap_or_low_bar_overrules_the_verdict_of_another_scout`.

**Open.** An upright stub of 20 mm and 0.1 m was verified at some time in 9 of 10 scenes; one of 0.2 m in none of 6. It gives one return at most, like an outlier. That case of `test_short_rod_is_never_verified` is an expected failure.
