# The ROS map showed obstacles, trenches and stairs as free

**Found by** independent tests of the exports and of the map. 99% of a beam and of a trench of 0.25 m were free, as were
stairs under a low ceiling.

**Cause.** The export copied the plan's classes, which are for a person: anything within 0.3 m of the level is floor, and
low headroom hides a slope.

**Fix.** A free pixel is near the floor's level, the ground varies by at most 0.1 m in the 3 x 3 pixels around it, and such
pixels connect it to the floor's median height. The last rule removes a trench's flat bottom.

**Tried.** A limit between adjacent pixels left 51 steps between free pixels in 16 buildings, and the window 5. The model
rounds a kerb of 0.2 m to 0.02, 0.08 and 0.15 m.

**Cost.** 0.2% of the flat pixels are occupied on a final map. The beam, the trench and the stairs have no free pixel.
[Single rounded corners](map-against-true-mesh.md) remain.

**Test:** `tests/viewer/exports/test_occupancy_maps.py`.

## The remainder

The examined kerbs rose into unknown ground, which hid half of their height. Raised ground beside unknown ground now allows 0.05 m. A lower limit for
all ground there blocked another tenth of an early map. In 48 buildings, 56 steps between free pixels became 20.

## Beams, and kerbs that became slopes

An independent test of the exports found a beam of 0.2 m free for 83% of its length. The model flattens a narrow top to about 0.07 m, and keeps its sides
at 0.17 m. The step and the sides' height above that top were each compared with 0.1 m. The sides now count from the lowest adjacent ground. Gentle
ground may also vary by only 0.13 m within 5 x 5 pixels, which closes a kerb that is spread over them.

| Five flown halls, with obstacles of 0.15 to 0.25 m | Before | After |
|---|---|---|
| Of 855 lines across beams, free from side to side at the end | 90 | 43 |
| The same at 20 s | 119 | 105 |
| Of 1,500 points on platforms, free at the end | 128 | 2 |

It costs 3% of the free pixels in 40 buildings, a quarter of which slope by up to 15%. Flat floor that is occupied stays at about 410 pixels.
Without an exemption for level 3 x 3 pixels, the wider window blocked flat floor two pixels from a noisy spot.

## Sides with gaps

Upright patches counted only in connected groups of four, and the mapped side of a low beam has gaps. Now three patches suffice, with gaps of one pixel, which are closed too.

| Eleven flown halls: of 1,881 lines across beams, free from side to side | At 20 s | 40 s | The end | Free pixels lost on `field-demo` |
|---|---|---|---|---|
| Before | 156 | 79 | 52 | |
| Three patches, as built | 67 | 30 | 26 | 0.2% |
| Two patches | 49 | 28 | 18 | 0.2% |
| Two, continued along a ridge of 0.01 m | 48 | 21 | 10 | 0.9% |

The ridges were mostly noise, and cut off a quarter of two floors. Two patches would block the stray pair that `test_stray_low_patch_is_drivable` keeps free.
Other buildings lose 0.1% of their free pixels. The test is `test_beam_whose_sides_are_mapped_with_gaps_is_not_free`.

**Open.** Parts of a low beam have neither a top nor sides in the map. `test_beam_that_the_model_has_flattened_entirely_is_not_free` is an expected failure.
In eight further flights, three beams of 0.18 to 0.22 m kept a free gap one pixel wide, as they did before this fix.

**Since** [verified floor](../../model/decisions/verified-floor.md), a free pixel also needs a `FLAT` verdict. `test_low_beam_is_never_flat` replaces that expected failure.

**A flat, unverified pixel that was occupied** was no error. A riser of 0.19 m stood in the next row of pixels, and its upright patches were mapped one pixel off, which makes
a low beam. The test took "flat" from the floor's height alone; it now leaves out pixels beside upright patches, and also runs at the time that showed this.
