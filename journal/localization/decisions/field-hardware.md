# On `field-hardware`, the mesh binds and the poses do not

One simulated run of seed 2, to 320 s:

| Figure | Result |
|---|---|
| `explored_s` | 220, against 132 to 151 in `field` |
| Usable | Not by 320 s. Floors 0 to 5 had over 90% of their surface, floors 10 and 11 under 15% |
| Geometry acknowledgement p50, p99 | 3.9, 62 s. One shard took no writes from 150 s on |
| `lost_scouts` | 0 of 192. Four alarms on three scouts all ended in a match; three of them moved the pose by 0.2 to 0.45 m |
| `pose_error_m` p50, p90 | 0.12, 0.24 |
| Worst floor's precision, detail precision | 0.96, 0.89 |

A run of seed 1 on the code before the shared passages was stopped at 190 s, with two alarms. So no rule of the localizer was changed for drift.

**Wrong guess:** that many scouts lose their pose under drift. The summary's sentence "19 of 192 scouts were lost" counts destroyed scouts, and an earlier
figure of 27 may have come from it.

The horizontal error grows with the flight: its sigma is 0.08 m on floor 0, and 0.11 to 0.18 m on floors 6 to 9. Untried: reading one tile per floor in
transit, to tie the wall landmarks to the map. That would also shrink the radius of 0.35 m, by which a drone narrows every shared passage.
