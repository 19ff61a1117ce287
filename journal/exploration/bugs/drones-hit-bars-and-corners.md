# Exploring drones hit bars and furniture

**Found by** a review of the tests, two of which had been changed to allow a collision, and by the exploration benchmark.

**How it showed.** In a hall with bars of 15 mm, 4 of 400 drones collided within a minute. In homes, drones grazed corners.

## Causes

For each collision, a trace gave the state of the voxel that was hit, and its bearing, in the last ten frames.

1. **The camera rarely faced the path.** It rotated by 85 degrees per frame, so it faced forward once in 2.1 m of flight. A bar is
   narrower than a pixel from 0.5 m on. The last view of the obstacle was from 1.2 to 1.9 m in the traces.
2. **Known bars were cleared.** Only returns with three neighbours, within 3.5 m, protected their block. A bar that was first seen
   from farther away became free again at 2.6 or 3.4 m, when it fell between two pixels. A protected one was cleared from 0.57 m,
   at the image's edge.
3. **Known corners were cleared.** The pixels that had to see past a voxel covered less than its diagonal, and were cropped at the
   image's sides.

## A fix that was tried, and is not adopted

- In flight, the camera swings: 36, 121 and 36 degrees to one side of the heading, then to the other. The path is in four of six
  frames, and 331 degrees are covered. A hovering drone still rotates.
- Every accepted thin return protects its block.
- A voxel is cleared only by its own distance, and only if its whole width is in the image.

## Options and cost

On the ideal mesh, with seeds from 301. Times are medians until enough was seen for a usable map.

| Variant | `rebar`: collisions | `home`: collisions, time | `field-demo`: collisions, time |
|---|---|---|---|
| Before | 4 of 400 | 0 of 90, 84 s | 0 of 192, 38 s |
| The swing alone | 3 of 400 | 1 of 70, 78 s | 0 of 144, 40 s |
| The swing, and wider shortcuts in narrow passages | | 0 of 70, 72 s | 0 of 144, 45 s |
| Wider shortcuts, and facing forward in narrow passages | | 1 of 60, 100 s, two unfinished | |
| **The swing and stricter clearing** | 0 of 400, in 40 s | 0 of 120, 80 s | 1 of 192, 40 s |

The first guess was that the camera's direction was the whole cause. The three collisions that remained in `rebar` showed the
second one, so those 40 seeds are not independent of the fix. In `home`, frames in motion within 0.2 m of a surface fell from 5 of
16,352 to 0 of 22,610, and on seeds 401 to 426 none of 260 drones collided. On new seeds of `rebar`, from 501, 1 of 340 collided instead of 3 of 370.

## Why it is not adopted

With it, both tolerated collisions were gone, but two other tests of `test_navigator.py` failed. Each also fails on 2 of 5 other
random seeds without it.

- An idle scout took off for a sector that all other nodes knew to be finished. Gossiping at the flight's rate for three intervals
  after a landing fixed that.
- In the corridor with opaque walls, the swarm came to rest after about 280 s, against a limit of about 225 s. Scouts out of contact
  repeat each other's work. No fix was found.

Stricter clearing alone leaves both collisions, and swinging only in transit leaves the one in `rebar`.

The collision in `field-demo` was with an edge that reaches 3 cm into a voxel whose centre was seen to be free. The drone climbed
to it from below, where a level camera cannot look. These samples are too small to tell whether that kind has become more or less frequent.

**Test.** `tests/exploration/test_collisions.py`, an expected failure.
