# A visible person was missed in the cold, beside a hot object or with missing pixels

**Found by** an independent test of the findings.

**How it showed.** None of ten passes reported a person of 20 °C on a floor of 5 °C, one 0.45 m from a cube of 60 °C, or any person in an image of 320 x 240 with 3% NaN.
In the cold, the floor under the person counted as searched.

**Causes.**

- Every threshold was an absolute temperature, and the background's search began at 0 °C.
- The resampling summed each block, so one NaN erased it.
- Warm pixels and views near a hot object joined its region and its track, whose highest temperature then rejected all of it.
- Only the centres of up to four accepted regions of the same frame kept floor from being searched.

**Fix.** A body's least temperature stays within 3 to 9.5 K of the image's ambient one. Blocks average their readings. Hot pixels and their neighbours form regions and tracks of their own.
Floor is unsearched within 0.9 m of any pixel with contrast and of any track, beside a gap in the depth or the temperature, and above 24 °C.

**Wrong guesses.** Separate regions and tracks were not enough: 4 of 12 layouts still failed. From 5 m, one pixel holds both objects and reads 38 or 39 °C, or lies on the person and reads 45.
So a view's temperature now omits its warmest tenth, and a track is hot only if a fifth of its pixels came from hot views.

**Cost.** On one flight of four floors with six layouts of 8 figures, both versions listed 45 of 48, with 8 false candidates before and 10 after. A frame takes 0.81 Mflop instead of 0.73.
The same flight searched 7,319 cells instead of 8,504. Of 200 solid people among rubble, one pass finds 192, and 191 before.

**Test.** `tests/model/test_person_visibility.py`, of whose 103 cases 71 failed before. It includes 60 seeded scenes from -10 to 30 °C.
The small world of `tests/nodes/test_people.py` now has all four figures listed, instead of three, and those tests require that.

**A second test** of this fix found two twins. With an image of 8 x 8, 9 of 60 people were missed on searched floor, since a pixel's area was taken after the resampling: it now counts at its real size.
And floor under a driver's detection of confidence 0.3 was searched: every box now keeps floor unsearched, as a warm pixel does. Both have tests in the same file, which failed before. 17% of that floor was still searched by frames that had passed the person, so a track now keeps 1.5 m unsearched.
