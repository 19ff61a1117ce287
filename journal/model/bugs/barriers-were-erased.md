# Grilles and guard rails were mapped and then erased

An independent test of the map found it. A grille of 20 mm bars closed a hall. It was black at 45 s, and later a person
had a route through it at 15 of 33 sampled times, and a drone at 28. Rails of 40 mm had a route at 4 of 9.

## Cause

A frame of 64 x 48 pixels hits a bar of 20 mm with a probability of `0.64 m / d`. Four rules took a miss for proof:

1. Three frames without a hit retracted a patch, from any distance. A scout that had only read the patch started at 0.
2. The window around a patch was subsampled to about 6 x 6 rays, so even a near frame skipped its hits.
3. Adjacent bars counted as a sheet, and "no sheet hides between rays". Fourteen such patches then marked their
   surroundings as changed, where one frame decides.
4. On the replica, newer free cells removed older wall sites of three patches. Rays cross a grille's cells freely.

## Fix

A *thin return* is a run of pixels at most 0.2 m wide, with a more distant background on both sides, that is not the tip
of something wider. It marks its cell. Deltas carry the marks, the tile state keeps them, and `GEOMETRY` views give them
to every scout. For a wall patch in such a cell:

- every ray of the window is tested, and one hit resets the score;
- a miss counts `3 m / d`, rounded down, and only if the camera has moved or turned;
- neither changed surroundings nor free cells remove it;
- a replica ignores a retraction whose base lacked the mark.

Two isolated returns, which the outlier filter drops, also count as a hit, since a slanted cable gives no others.

A state without marks keeps its stored form, and old logs have none, so they replay to the same digests.

## Options

| Option | Verdict |
|---|---|
| Drop the rule for sheets | Tried by the finder: the drone still had 6 routes, and the rails were unchanged |
| Treat every wall patch as possibly thin | Not built. A departed person would need tens of near frames, instead of three |
| Remember thin returns on the scout only | Not built. It needs no new format, but a scout that never hit the bar would erase it |
| Write a thin object with both faces, and infer it from the view | Not built. The second face would block a pixel of a doorway |
| **Marks in the map** | Built |

Two first attempts failed with the dirty sensor. A dropped pixel made a person's corner look thin, and two outliers on a
floor did too; hence the search along diagonals, and a gap of 11% of the depth instead of 6%. And while one isolated return
counted as a hit, outliers kept a removed grille closed for seven sweeps instead of two.

## Result and cost

Both halls have no route at any sampled time. Three runs of `field-demo` with a collapse ended with 6, 15 and 20 marked
cells, which held 2, 6 and 14 wall patches that had fallen. A removed grille or rail opens after one or two sweeps of 128
frames from 1.3 m. With 16 x 12 pixels much more is thin: about 10 cells a tile.

A tile that is restored from the tablet's `FULL` view has no marks until a scout sees the bars again.

`tests/model/test_thin_obstacles.py` shows it. `test_thin_wall_post_and_slope_survive_grazing_rays` now also asserts
its earlier measure, by triangle centres, which failed before this change.
