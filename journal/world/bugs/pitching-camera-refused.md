# An upright camera that pitches was refused

Found by an independent test of the input changes, before their release. TUM recordings with 15 degrees of
pitch on a straight walk needed `building.up_axis`: one with y up, and one with z up that climbs 1.2 m.

**Cause.** The pitch axis was taken for the axis of turns, which refuted the image rows.

**Fix.** y holds if the camera rotates about x and does not travel along y. The climb is still refused: a
portrait phone that turns in a y-up world has the same poses, so accepting it would lay that recording on its
side. A y-up camera that pitches about z is refused for the same reason.

**Test.** `test_upright_camera_that_pitches_keeps_its_up_axis` in `tests/world/test_input_regressions.py`.

## The fix was undone

An independent test found that it caused a worse bug. A downward camera that pitches and climbs has the same poses, and was silently read with y up.
Such inputs are refused again, and the test above is an expected failure. `tests/world/test_wrongly_inferred_up_axes.py` failed with the fix.

## A second attempt, with the depth

The image's vertical was accepted if floor and ceiling were 2.1 to 4 m apart and the room was 1.5 times as wide and long. On
[288 seeded recordings](rolled-camera-without-turns-on-its-side.md) that read 10 more correctly, or 4 if limited to pitch about x.
Both variants laid a downward camera in a shaft on its side, which had been refused, so neither was kept.

## A third attempt, which is kept

A camera may pitch if only the suggested axis has the headroom of a room, [the other clues](rolled-camera-without-turns-on-its-side.md) do not outweigh that, and it travels under 1 m along its pitch axis. One that looks along a rival axis must also advance and hold its height, which the climbing downward camera does not. Both tests pass. Allowing this in the frame of a first camera laid three recordings in shafts on their side, and was dropped.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
