# Compare every floor and the nearby bays, and let two scouts verify a floor only by shared objects

## The problem

[A match had to beat two other floors](unique-matches.md). A third floor that looked the same, or the next bay of a hall with one floor, was
never compared: in an empty hall, a scout 5 m off was verified after 3 s. In a building of over three floors, a witness of a collapse could not be verified. And two
restarted scouts that verified each other accepted 485 of 810 pairs that were whole floors apart, since stairs and outer walls agree.

## Floors and bays

Each rival's result is kept while the candidate stays the same, so at most 16 of their tiles are held at a time. The first refuted floor gives
*features*: objects and holes that the scout sees, that its own floor's map has, and that the other lacks. Further floors are then read only in the two tiles
with the most features. The bays are the peaks of the search's own votes over 12 m, and are compared only without features.

Sound restarts of planned scouts in `demo`, beside a map of 30 s, on seeds 1 to 3:

| Rule | Verified in 40 s, of 30 | p50, p90, s |
|---|---|---|
| Two floors, by conflicts (before) | 29 | 9.0, 16.8 |
| Every rival, only by features | 26 | 10.9, 25.8 |
| Floors by conflicts once one gave features, and then no bays | 29 | 9.4, 23.4 |

The last rule left a landed witness unverified for good, whose other floor had 14 conflicts but no features. So conflicts now refute a floor in any case, and only a collapse
needs features. With five floors, 6 of 8 scouts are verified within 35 s, against 3 of 8 when a large area stood in for the far floors.

**Wrong guess:** that a refuted bay gives features too. Most peaks are no true periods, and then every column is one.

## Two scouts

Pairs of scouts within 4 m of each other in a building of four floors; the wrong ones are shifted by whole floors:

| Rule | Right pairs accepted, of 594 | Wrong, of 810 |
|---|---|---|
| Their planes agree (before) | 524 | 485 |
| And four points on low objects away from anything tall | 402 | 59 |
| And those span 8 m | 221 | 3 |
| Instead, 4 m from any slab between two levels, and they span 4 m (kept) | 112 | 0 |

The wrong ones were all stairs. The rule was chosen on these pairs. Offers repeat every 8 s with alternating partners, and one success starts the map. A scout also knows its floor if any other would put surface that
it saw outside the building, which decides nearly every case with two floors.

Offers went to the presumed leader of a tile in sight, so two scouts could ask different replicas for ever. All now ask the leader of the entrance's tile, and
reread that tile so that their route stays current.

## Later sorties

A launch within 2 m of its entrance has no rivals. `python -m benchmarks.placement_errors` flies the same error of 0.5 m and 5 degrees again and again. In
48 x 32 m, all 14 scouts were verified after a median of 7.6 s, and then stayed within 0.07 m in 90% of their frames, in each of four sorties. Errors do not add up, since
surface that the map already has is not written again.

## What cannot be decided

- **The true place is unmapped.** In one world a sound scout is at place A, and place B is unmapped. In the other it is at B with an error of A - B, and
  B equals A in all that it has seen. Frames, odometry and map are the same. Refusing both would stop every restarted scout until the whole building is mapped.
  The scout requires 150 m² of agreement instead, and the error must equal the building's period to 0.15 m.
- **A mapped bay over 12 m away** is decidable by reading the whole floor, 256 tiles in `field`, which is not done. It passes only if the scout has no
  features, the nearer bays differ, and that one does not. A vote over the floor needs 260 kB at `field`'s size, and in a garage every column is a peak that takes seven more reads. It would still omit
  a bay that is turned by a right angle. A bound from the scout's last reported position would be cheaper, and was not tried.

## Restarts with a reset clock

A boot counted as the launch if the clock showed under 5 s of flight. A board without a real-time clock shows that after every restart, so its scout counted as launched from an unsurveyed position,
and such scouts never verify each other. If all restarted before the first write, the map never started (`testbed.faults.search --seeds 9510002`). The coarse sensor, which had been blamed, was not the cause.
A drone that boots in flight away from the entrance now counts as restarted. The price: autopilots that take off from one wrong position before their nodes boot can verify each other, as they already could after 5 s.
