# A pose is unverified until the map confirms it

## The problem

A pose was trusted until something contradicted it. Four expected failures and one field trial had that cause:

- A scout that restarted in unmapped space wrote from a wrong pose, since the tablet's "not lost" released it after 15 s.
- A jump during a gap of 6 s without positions went unnoticed in 67 of 120 cases.
- A lost scout resumed at the best shift of one search, which was wrong for a few in a hundred.
- Exact scouts outvoted a drifting one in the tablet's verdict, which hid its radius.
- Two scouts that launched at a second entrance, 0.5 m and 5 degrees off, wrote at once. Precision fell to 77%, they showed a
  radius of 0, and their surface moved an exact scout by 1 m. The search had steps of 0.25 m and 2 degrees, and preferred to stay.

The pose reports behind the release and the verdict also crossed the building: 56 packets a second at 1,000 drones.

## The design

One state, unverified, follows every discontinuity. One matcher ends it. The plan declares the odometry, so no verdict is needed.
The reports, the release, the verdict and the per-tile suspension flag are deleted.

The matcher keeps the old votes only to propose poses. Point-to-plane ICP refines them, and its information matrix says whether
every axis is fixed, in any orientation of the building. The scout reads the tiles of its points at once, instead of waiting for
a write to become due. That is why restarts became faster although the rule is stricter.

## What was tried

`python -m benchmarks.relocalization` restarts planned scouts with a rigid error beside an instant, partial map. The counts are of
wrong verified poses in `demo` with `--mapped-s 30`, no hotspot drones and the `field` sensor, for errors within the search range. Each row adds to the one before.

| Rule | Wrong | Seeds |
|---|---|---|
| Best supported fit, with no rival above 75%; a shift is confirmed by later frames | 8 of 180, one of them a sound scout | 1 to 3 |
| A far pose needs the odometry's to be refuted, and at most 6% conflicts | 1 of 120 | 1, 2 |
| No unrefuted slide along the weak axis; narrow gates; only hidden or free points conflict | 2 of 180 | 51 to 53 |
| A shift over 1 m must hold for 7 s; slab conflicts count | 0 of 180, and 0 of 180 on new seeds | 51 to 53, 61 to 63 |

The last row costs 4 to 5 s for errors over 1 m. All wrong poses were the next bay, 3.8 m along a wall.

- **Wrong guess:** that the best-supported fit is the true one. On a partial map the true pose often has little support across the
  walls, and a neighbouring bay has more. What decides is whether the true one is *refuted*.
- Wide ICP gates turned sound scouts by up to 6 degrees in stairwells, where an unmapped step matched the next one. The odometry's
  own pose is now also fitted with narrow gates, and sloping planes are left out.
- Limiting each direction to 40 points diluted the few that overlap the map: 16 inliers fell to 7 as the scout flew on. Only the
  votes are limited now.
- A fixed yaw threshold of 1.2 degrees moved one sound scout of 19 in two missions. A turn must now be four standard deviations.
- Accepting a launch near an entrance that is still unmapped let a misplaced scout start the map: in a small exploring swarm
  nothing is written for 24 s. A launch now needs `swarm.surveyed_radius_m`.
- Counting a restart as a wrong motion discarded 405,000 good samples when a collapse followed it. Matching the two spans against
  each other failed, since they seldom overlap. The earlier span's points are now kept, and matched with the map.
- Planes alone left sensors of 8 x 6 pixels unverified for ever, which failed a seeded fault search. Flat blocks of 2 x 3 pixels
  verify 8 of 12 sound scouts within 40 s. With 16 x 12 pixels, 12 of 12 are verified after a median of 3.4 s. Letting every sensor
  match slabs 1.4 m away gave one wrong height in 12, so only sensors without planes do.

## Scouts that restart before there is a map

If all scouts restart before the first write, there is nothing to match, and a planned mission never maps. The expected failure with one displaced scout and the
test with four sound ones look the same to each scout, so no local rule passes both. A timeout would have been the old release.

Two restarted scouts have independent errors, so their agreement is evidence. They exchange 2 kB of points through a leader. That is
allowed only while the entrance is unmapped, since a later sortie's drones share one placement error. Scouts on two floors share
the stairwell's walls but no slab, so the nominal levels check the height. All four scouts of the small planned mission then map
with 64 x 48 pixels. With 16 x 12, only those that share enough walls do.

## Results

Single simulated runs. "Before" is the last release, so other changes of the same days are in the "after" column too.

| Mission | Before | After |
|---|---|---|
| `field-demo`, seeds 1 to 3: usable, s | 55, 75, 60 | 50, 55, 45 |
| MB on the air until 30 s later | 4.2, 4.5, 4.3 | 3.7, 3.2, 3.1 |
| Scouts ever lost or unverified in those | 0 | 0 |
| With drift, seeds 1 and 2: usable, s | 75, 75 | 50, 60 |
| `pose_error_m.p90` in those | 0.18, 0.17 | 0.13, 0.16 |
| 30 crashed scouts in `field-demo`: first write after p50, p90, max, s | 7.2, 13.2, 20.6 | 5.6, 8.4, 24.8 |
| 20 crashed scouts on two planned floors of `pollard` | 20, 24, 40 | 15, 41, 64 |

A planned scout cannot fly back, so its tail is longer. All of them wrote again. On new seeds and the final rules, the two rows
were 6.8, 16.9, 30.1 s and 17, 27, 46 s.

The field trial was repeated once, in real time, with the same MuJoCo driver in the duplex. Both misplaced scouts flew back through
the building, matched after 113 s, and first wrote at 119 and 121 s. They ended within 0.03 m of their true positions, with radii
of 0.15 and 0.25 m. The exact scouts were never corrected, and 99.9% of the map lay within 0.15 m of the true surface.

## What remains

Errors beyond the search range could fit, until [the depth images were compared too](unique-matches.md). A restart exactly one floor off was verified in half to two thirds of the cases, since
the generated floors share their stairwells and outer walls. One 7.5 m off, the columns' spacing, is in 4 of 60. Reading the
floors above and below would exclude only those that are mapped, and would stall sound scouts wherever floors are alike. Not built.
