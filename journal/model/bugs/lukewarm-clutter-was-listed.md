# Lukewarm clutter was listed as people

**Found by** a measurement of how late `field` lists people: seed 9702 listed 23 of 24 figures, 11 s late at the p90, and 21 false candidates. The limit is 6, and earlier code had 1 to 5.

**Cause.** Since [the fix for cold sites](visible-person-was-missed.md), a body's least temperature is at most 9.5 K above the image's ambient one. Cold surface elsewhere in an image so lowered it to 23 or 24 °C,
which ordinary surface reaches. Twenty false candidates were such patches, of 23 to 25 °C and with only 3 to 6 K over their own surroundings. The detector's benchmark had hidden them, since it renders 2% of the frames that face no warm object.

**Fix.** A region under 25.5 °C must also exceed its own background by 6 K. What keeps floor unsearched is unchanged.

| Margin, K | Reports of clutter, of that run's 24 | Figures listed, of 144 in six layouts | The four figures of `tests/nodes/test_people.py` |
|---|---|---|---|
| None | 23 in the replay | 144 | 4 |
| 9.5 | 1 | 143 | Not run |
| 7, and the limit on area below | 1 | 144 | 3: the faintest has 6.6 K |
| **6, and that limit** | 1 | 144 | 4 |

These data chose the margin. Of 200 solid people among rubble, one pass finds 192, as before.
The same seed, flown again for 600 s instead of 206, listed all 24 figures, 11 s late at the p90, and 8 false candidates. That is still over the limit, and they were not classified.

**A twin in the other direction.** The figure that the margin lost had been listed only by a faint view. Its good views were rejected, because one earlier view of three pixels at a grazing angle had an area of 3.3 m².
A view of under four pixels can no longer exceed the limit on area.

**Tests.** `test_cold_ceiling_does_not_make_a_lukewarm_object_a_person` and `test_area_of_a_view_with_few_pixels_does_not_reject_a_person`.
