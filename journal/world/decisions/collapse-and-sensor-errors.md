# A building that changes, and a sensor with more errors

The map could not remove surface, and no test showed it: the building never changed, and the sensor
had no outliers. The harness needed both, without changing any existing frame or score.

## Collapse

**Who gives way, flights or debris.** Planning the flights around all later debris is the simplest
way to avoid collisions. It was rejected without a run: the plan would depend on the faults, so runs
with and without a collapse could not be compared. The collapse is fitted to the flights instead.
Slab under a landed replica stays, and debris is cut to lie below and beside every path. On 20 new
`demo` seeds, one floor lost 30 to 94 m2, and the least clearance was 0.16 m for a radius of 0.15 m.
Four of the 20 left no debris above 0.5 m. On `pollard`, a collapse of all floors drops 8,500 m2 and
takes 0.9 s to generate.

The first version compared world positions with the floor plan, whose axes are swapped when the
building is deeper than wide. Square buildings passed; one of 24 x 30 m had 4 mm of clearance.

**The rest must not change.** The generator uses one random stream, so one more opening would move
every later car. One stream per object would change all existing buildings. Objects on a fallen
panel therefore make their draws and are then discarded. Cars under the debris stay: no ray could
ever disprove their buried parts.

**No event is sent.** The building is a function of the scenario and the time, so drivers, hosts and
restarted nodes agree without a message.

**Scoring.** Each state of the building has its own ground truth, from the whole first sweep flown
in that state. Taking the reference from the mission's frames would make it depend on the time of
the collapse. The cost is one more traced sweep per collapse before the launch, and the mission's own
first sweep is then traced in flight. Visibility keeps one point per voxel, so new surface in a voxel
whose old point fell is left out of `final_recall`; it is in the reference.

`demo` with floor 1 collapsing at 100 s, before the map could unlearn: usable from 55 to 95 s and
never again, with `open_hole_share` 0.818. Precision fell only to 0.974, so the holes, not precision,
are the measure that detects a stale map.

## Sensor errors

The new draws follow the old ones in each frame's stream. All frames of `demo` hash to the same value
as before, with and without `pose_drift_m`, and a released run gets the same `scores.jsonl`.

| Setting, each alone | CPU time per frame, on a loaded host |
|---|---|
| Defaults | 300 µs |
| `attitude_noise_deg` | 377 µs |
| `dropout` and `outliers` | 344 µs |
| `yaw_drift_deg_min` | 334 µs |

Drift was a table of offsets drawn in advance. A yaw error acts on each displacement, so it needs
the trajectory, and `Odometry` is stepped along it once per frame. Rotating the pose about the
launch point would be wrong: a hovering drone would move.
