# Debris that reached the ceiling was not announced

**Found by** an independent test of the map, with a recording in which 12 m² of a room filled up.

**Cause.** New debris needed a core of 2 x 2 filled columns. Debris whose top is out of sight shows only its sides, which are one column thick.

**Fix.** A column also counts if two of its layers have filled. The first case is now announced, with the 2.3 m² that its sides cover.

**Measured.** Twelve other stored runs got no further announcement. Requiring all layers added no false one in 143 runs, but missed the first case.

**What stays.** The stated area is that of the sides, and sides under 2 m² are not announced. The unseen inside stays white.
Four flights past thin rails and fences got no further announcement from this rule, but [an older one announces rails](late-rail-announced-as-debris.md).

**Test.** `tests/viewer/navigation/test_debris.py`, which failed before.
