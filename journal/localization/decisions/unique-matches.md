# A match must beat the other floors, by the raw depth images

## The problem

[The matcher](verify-before-writing.md) accepted the best fit of planes within 3.75 m. A restarted scout one floor off was verified
in 20 of 30 cases, which were all those that stayed inside the building, and one 7.5 m or a quarter turn off in about 1 of 30.
Planes come from walls, columns and slabs, which repeat. What differs between floors is rubble and holes, which give few planes.

## What was tried

The figures are of `demo` with the settings of that entry, on seeds 1 to 4, unless a row names another.

| Option | Result |
|---|---|
| The radio's signal strength | Not built. The slab penalty is a property of the site and may be 0, shadowing has a sigma of 5 m, and the neighbours' positions are unverified too |
| A bound on the displacement | A restarted scout has no disk, so it knows none. In flight, a scout at the height of its last verified pose skips the floors' check |
| Free cells in which two rays end | At most 4 at a true pose; one floor off, mostly 10 to 100 after 6 s. Kept |
| Mapped patches that the four rays around them pass | Up to 456 at a true pose, probably thin ribs and edges. Failed |
| The same with the nearest ray, and only in the interior of slabs | At most 13 at a true pose, and fewer with two rays. It is the only evidence of a hole. Kept |
| Agreement on low objects, as proof of what does not repeat | Many sound scouts see none for 12 s or more, and stairs count as such objects. Failed |
| No conflicts over a fixed area | A floor off, one scout agreed on 1,105 cells beside a stairwell, and sensors of 8 x 6 pixels seldom reach 600. Failed alone |
| The same images must refute the floors above and below | One wrong floor on three seeds, where the true floor was hardly compared. Kept |
| Conflicts of 0.5% of the agreeing cells, not 1.2% | That case had 18 conflicts in 1,253 cells; sound scouts had at most 3 |
| A far shift needs 300 agreeing cells | On seed 81, the next bay passed with 343 |
| It needs 600, more than one bay | None wrong in 140 sideways and yaw errors on seeds 82 and 83. Errors of 1.2 and 2.5 m take about 20 s instead of 12 |
| Only the adjacent floors are compared | Two floors off, 4 scouts were verified on those seeds |
| The two nearest floors are compared, and further floors need 600 cells | See the results. Comparing all 12 floors of `field` would take 77 reads, and one unreachable floor would stop every restarted scout |

**Wrong guess:** that counting contradictions is enough. In and around a stairwell there are none for 30 s. Only the comparison with
the other floor says whether the evidence so far could have shown the error. It also adapts to the sensor: most sound scouts refute
the other floors with 200 to 500 cells.

The depth check replaces five rules of the matcher: the slides along the weak axis, two fractions for far poses, the 7 s for a far
shift, and the ban on translations after a turn. The source still grew, by the module that keeps the images.

It costs up to 14 more reads, 40 kB for their views and 19 kB for the images, only while a pose is unverified.

## Results

Seeds 85 and 86, which were not used for tuning, gave no wrong pose in 300 restarts; [the manual](../../../docs/localization.md#measurements)
has the table. Of its 80 errors of whole floors, about half lead out of the building and are easy. The price is time: a sound scout
takes a median of 6 s instead of 3.5, and 13 of 40 errors of 1.2 or 2.5 m are unverified after 40 s, against almost none before.

In `field-demo` (seeds 73 and 74), 19 of 20 crashed scouts wrote again, after a median of 10 s and a 90th percentile of 15 s. The
other landed as a relay 8 s after its restart, without a match. With four floors, where every restart needs 600 cells, those
times were 15 and 38 s. `field` and `pollard` were not flown.

## A collapse contradicts the true pose

The check refused the witnesses of a collapse, so 39.6 m² of fallen floor stayed drawn in `test_late_retraction.py`. One had 59
conflicts in 596 agreeing cells. Now holes in slabs, and objects under them within 2 m, are discounted, which leaves it 1 conflict.
A wrong floor's conflicts often look the same (all 96 in one case). So the discount needs the odometry's own pose and 400 agreeing
cells, and every other floor must be refuted with the same discount. With a radius of 4 m, the other floor was no longer refuted and
the test failed. Both constants were chosen on that test alone, and the results above predate them.

With more than three floors, not all are compared, so a restarted witness stays unverified while the collapse is in its images.
A pose that is a whole bay off passes if its only conflicts are a hole and its debris.

## A late boot at the entrance

A steered scout that booted within 2 m of an unmapped entrance counted as a late launch. Odometry that has restarted elsewhere
reports the same position, so the rule is deleted. Late scouts verify each other instead. The replica now sends the points both
ways, so that the first to offer need not wait 8 s. A lone late scout no longer writes.

## What remains

[Rivals](rivals.md) and [pose steps](pose-steps.md) have since dealt with the second to fourth point.

- **A reset within 5 s of the launch** cannot be decided. In one world the software starts 4 s late at the entrance. In the other the
  drone has flown 2 m, its odometry has restarted, and the building lies 2 m farther on. No map exists, and all inputs are equal.
- **A true place that is not compared.** If the true floor is unmapped, and 150 m² of it equal the claimed floor, the inputs are
  those of a sound scout under an unmapped floor. Refusing both would stop every restarted scout on the highest mapped floor.
  Farther floors and far bays are compared only by the claimed pose's conflicts, although more reads could decide them.
- **Two scouts that verify each other** do not check the floor, since there is no map of either.
- **Errors of 0.5 m and 5 degrees in flight** go unnoticed in 14 of 114 flights without a shared map. Marking steps that change by
  0.4 m instead of 0.8 m leaves 10, and a turn score of 7 instead of 11 leaves 13, both without a false alarm in 38 flights. That is
  too few flights for a change of thresholds, and neither ends the error. Untried: comparing the depth images with the views that a
  verified scout reads, and taking a sideways step that the next one reverts for a jump.
- **Planned scouts of 16 x 12 pixels** that all restart before the first write: one of four is verified in a mission of 40 s. The
  others have no match by then, and only trust without evidence would let them write.
