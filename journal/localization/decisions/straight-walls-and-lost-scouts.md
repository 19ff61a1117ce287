# Winning back straight buildings, and scouts that stay lost

**Decision.** The pose estimate is a mixture of the filter and a copy of it with exactly straight walls.
A lost scout has no timeout: it writes again only when the search verifies a pose.

## The problem

[bends-and-slopes.md](bends-and-slopes.md) cost accuracy under drift where walls are straight. `pollard`'s
90th-percentile error (p90) rose from 0.18 to 0.31 m, and its map was not usable by 210 s. On six seeds,
`demo` had 0.14 to 0.17 m against 0.11 to 0.14 at 71a136c. And of 48 scouts turned by 40 degrees, 38 resumed after the timeout with
that yaw: it had led them into unmapped space, where they contradicted nothing.

The method is that entry's: cached frames, no shared map, five or ten drift seeds.

**Wrong guess:** the noise newly added to the positions by which nodes steer. The loss appears in full on cached
frames, where nothing steers. The number of landmarks, the test for level slabs and the lower bound on the
attitude noise each changed p90 by under 0.01 m.

## Each change

p90 in metres, on the tuning seeds. Each row adds to those above it.

| Change | `pollard` | `demo` | Straight hall | Why |
|---|---|---|---|---|
| Before | 0.307 | 0.176 | 0.184 | |
| Mixture with a straight copy | 0.275 | 0.170 | 0.179 | In transit, a gradient of 1/2,000 m is never excluded, so the yaw stayed 0.55 degrees off, not 0.2 |
| Process noise given that there is drift | 0.269 | 0.167 | 0.170 | While undecided, the filter assumed half the true drift, though only that case applies it |
| A wall is a landmark until it proves bent | 0.260 | 0.157 | 0.155 | The walls at the entrance, seen with no error yet, had been local planes |
| Small corrections from 65% between straight walls, and a finer jitter grid | 0.246 | 0.156 | 0.140 | Drift took a minute to reach 95% |
| Attitude noise from a slab's successive normals | 0.229 | 0.152 | 0.135 | The anchors had to tell it from drift by themselves |
| 71a136c | 0.219 | 0.138 | 0.117 | |

On ten other seeds, before, after and at 71a136c: `pollard` 0.38, 0.25, 0.23; `demo` 0.19, 0.18, 0.14; the hall 0.21,
0.17, 0.15. So `demo` keeps most of its loss without a shared map, though little in missions: on the six
seeds above it had 0.12 to 0.16 m and was usable from 55 s. Of the [missions](pose-correction.md#missions-with-drift), only
`demo` and one `pollard` run were flown after the final rules for walls and for the search.

Failed:

- **A third hypothesis of gentle bends** (sigma 1/500 m) shrank real gradients, which the yaw rate then absorbed:
  the 150 m bend went from 0.45 to 0.55 m, and to 0.60 with separate weights for each heading.
- **Odds of 0.1 for straight walls** harmed the 600 m bend (0.38 against 0.36 m). At 0.01 nothing is lost.
- **Unbounded walls up to a gradient of 1/30 m** looked best on the tuning seeds. On new ones the kinked corridor had 0.69 m,
  worse than uncorrected, and the S-bend's radius covered 83% of the frames. With the final rule, ten seeds gave 0.47 m and 99%.
- **Letting undecided headings update the pose** harmed the 15 m bend (0.51 against 0.38 m) and the fire station.
- **A threshold of 65% or 80% in every building** harmed 13 to 17 of the 84 exact cases, not 4.
- **One noise hypothesis shared by all axes** changed nothing.

## Exact poses

The large errors among the 84 cases (21 buildings, four sensors) came from false alarms: the timeout switched
correction on for good. Most alarms were points at a wall's end, which a small error along the wall moves into
the open. A point now conflicts only if 0.2 m to each side is seen through as well, which cut false alarms from 16 to 3 in about
570 flights. On new seeds, which then guided two last changes, four cases degrade, by 0.01 to 0.03 m at p90 and at most 0.5 m in a frame;
before, four did by up to 0.11 m there, and by up to 0.95 m on the first seeds.

## Lost scouts

Each error hit 48 flights in six buildings, which were followed for 70 s.

| Error | Stopped within 5 s | Resumed wrongly, before | After | Found itself, after |
|---|---|---|---|---|
| Turn of 8 degrees | 54% | 13 | 4 | 14 |
| Turn of 15 degrees | 94% | 26 | 1 | 19 |
| Turn of 25 degrees | 94% | 45 | 1 | 0 |
| Turn of 40 degrees | 98% | 43 | 1 | 0 |
| Turn of 90 degrees | 94% | 42 | 0 | 0 |
| Step of 0.6 m | 98% | 1 | 1 | 33 |
| Slide of 2 m in 4 s | 88% | 34 | 2 | 7 |

The two columns used different times for the error. With a shared map, one of 16 scouts that were turned by 26 to 180 degrees
wrote once with that yaw, 95 s later; two others found it.

- **Failed: a timeout only for weak evidence.** True errors often gave as few conflicts as false alarms did.
- **Failed: a timeout only if the best-known heading is seen again.** A quarter still resumed wrongly.
- The search itself accepted a tenth of the large turns. Nearby points stay aligned, and after a right angle some
  translation fits other walls. If the motion check blames a turn, the search now refuses both.
- **Bug:** that rule then turned an exact pose by 8 degrees after a false alarm. A shift must now clearly beat staying.
- The motion check needs 6 more agreements, not 16, which notices about 7 more turns in 100. Random clutter then made a scout
  lost for good, so the margin grows with the usual number of conflicts.
- **Not built:** a search over the whole circle. It costs ten times as much, and a rectangular building has four answers.

The price is that a false alarm can last. In bent corridors with no shared map, up to a tenth of the frames are lost. In two
`pollard` missions, 2 and 4 scouts were lost for a while and none at the end.

**Open.** With yaw drift alone, the filter is within 0.08 m on `pollard`, but is applied to 15% of the frames, so p90 is 0.62 m (1.03
uncorrected). The test for a yaw rate cannot use the straight copy, since a gentle bend would pass it.
