# A thin rail that is found late is announced as new debris

**Found by** an independent test of the debris rule, in a hall with rails of two bars, 1 to 3 cm thick.

**How it showed.** Two of two flights of 170 s announced one and three areas of 2 to 3 m², with no collapse and no drift. The rule for
[tall debris](tall-debris-was-not-announced.md) is not the cause: the code before it announces the same. Two flights past fences of upright bars announced none.

**Cause.** Rays pass a thin bar for over 20 s before they hit it, so its cells change from free to occupied. Each announced area was two columns wide,
along a bar near the border between them, which makes a core of 2 x 2.

**Open.** No fix was tried. In cells, such a rail equals a beam that has fallen across a passage, which must be announced. The obstacle itself is real.

**Test.** `test_rail_between_two_columns_that_is_found_late_is_no_change` in `tests/viewer/navigation/test_debris.py`, an expected failure.
