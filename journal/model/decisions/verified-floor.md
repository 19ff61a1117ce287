# Walkable floor takes positive evidence from raw returns

**Problem.** The viewer called floor walkable when nothing in a smoothed surface contradicted it. Covered holes, grids, unhit rails and flattened beams each
had a guess of their own, and each guess had a counterexample that gave the same map as a harmless scene.

**Design.** [The manual](../../../docs/verified-floor.md) has the rules. A scout judges columns from its own frames, and sends only verdicts. They are a section of their own in
deltas and views, so the log, the feed and the audit carry them unchanged. The goals were no unsafe verified pixel in 100 buildings, 80% of the floor of
`field-demo` 60 s after its map is usable, and any route within 60 s of a tap. **None of the three was met** by this first design. [The second](evidence-against-gaps.md) replaced its rules for support.

## Results

**Safety.** `benchmarks.map_safety --first-seed 2000`, on seeds that no rule was tuned on, with the field scenarios' sensor errors. Time allowed 77 of the 100 buildings. 32 had at least one
unsafe count. Those that were examined lay at the edge of a grating or the corner of a hole. The plan's margin around unknown floor and the ROS veto below came later, and only remove verified floor.

| | At 70 s | At the end |
|---|---|---|
| Verified pixels | 123,370 | 268,652 |
| Partly over a drop | 25 | 31 |
| Beside a drop that is not red | 65 | 88 |
| Obstructed; overstated headroom | 0; 0 | 1; 1 |
| ROS pixels that are free; with an obstacle or a gap; at a kerb | 78,133; 6; 0 | 161,605; 9; 3 |
| Routes; wholly verified | 1,847; 145 | 2,259; 431 |
| A verified stretch is over a drop or through a surface, or a verified route overstates a size | 0 | 0 |
| A verified stretch is beside a drop without a warning | 6 | 18 |
| Pixels that are only mapped; their centre is over a drop | 311,593; 753 | 285,823; 587 |
| An unverified stretch is over a drop; through a surface | 16; 1 | 3; 0 |
| True floor that is verified | 28% | 57% |
| False alarms: true floor that is red; black | 1.2%; 0.9% | 0.8%; 0.5% |
| False alarms: drop warnings with no drop within 1 m | 262 | 371 |

Lone upright rods (`--rod-count`) were not measured.

**Speed.** `benchmarks.verification` on `field-demo`.

| Seed | Usable, and in the previous release | Verified 60 s later | At 130 s | Targets of 40 with a verified route; with any |
|---|---|---|---|---|
| 11 | 45 s, 55 s | 61% | 71% | 7; 40 |
| 12 | 80 s, 70 s | 64% (after 50 s) | 64% | 7; 39 |
| 13 | 60 s, 70 s | 64% | 68% | 8; 39 |

Of six taps on random targets (seeds 1, 2 and 14), one was verified after 40 s, one at once, three kept 4 to 25 m, mostly on stairs and between drops, and one had no route.
Seed 1 with taps sent 8.1 MB in 175 s; the previous release sent 8.0 MB in its whole run.

One run of `field-tower` was usable at 220 s, and one without verification at 190 s. Since then, a scout on a large site keeps no columns while the map grows, whose effect was not measured.

## What made it safer

Measured by replaying the logged frames of tuning buildings (seeds 100 to 105, and eight of 1000 to 1024 that had errors) through each scout's columns.

| Rule | Why | Effect |
|---|---|---|
| Hits outlast sweeps, a lone return costs half of those needed, and all rays that enter a pixel test it | Rays beside a bar cleared it again, and a hole's far wall looked like support | 27 verdicts over a drop and 12 obstructed became 2 and 0, of 35,000 |
| Rough, level floor allows one passing ray in 330, and other floor one in 80 | Deep bars stop nearly all rays, but spread their heights by 2.9 cm, against 1.3 cm on floor | 104 over a drop became 29, of 52,000, for 2% of the verified floor |
| Both sides of a slice must be open, and no pixel between two hit ones is verified | An oblique wall, seen edge-on, hid a pixel's corner | Two obstructed pixels in CI, for 3% |

On the tablet, a margin of 0.5 m around unknown floor removed two pixels beside a hole's corner in CI, and cost under 1 point on `field-demo`.

Rejected:

- One expected hit instead of 1.5 verifies 6 points more of the floor, with 5 obstructed verdicts and 4 over a drop.
- Support only from rays steeper than 0.4 halves the errors on grids, for 11% of the floor. Deep bars stop steep rays too.
- A margin of one more pixel around red on the tablet removes 38% of the pixels over a drop, for 9%. The rest lie where no hole was noticed at all.
- A margin around every unverified pixel removes 70% of them, for 40%.
- A margin around tubes and beams removed one obstructed verdict of three, for 2.5 to 5%.

## What made it faster

Share of the true walkable floor of `field-demo` at about 110 s, on an ideal mesh and before the last two rules above.

| Flights | Share |
|---|---|
| Exploration alone, with 2.5 frames on a pixel in each pass | 0.01 |
| Each scout verifies its own area afterwards | 0.47 |
| It leaves minor exploration for later | 0.69 |
| The tablet assigns areas | 0.78, and 0.71 with the first rule above |

It levels off at 0.84. Unfinished slices take 13 points, floor that no scout reaches in time 6, and the margin at rims 5. A random search of 76 settings of the view planner
gained little. A ramp above the camera starts no column, so a scout takes targets from the map's unjudged floor. Not tried: summing the sweeps of several scouts, which would put
counts instead of verdicts on the air, and a flight pattern for stairs.

## What stays, and the size

Deleted: `rails.py`, `open_grids.py`, `may_hide_hole`, `mark_unseen_edges`, `_classify_unseen_gaps`, and the floor that plans inferred from an underside.
So floor that is only mapped has more errors than before: in CI's four buildings, up to 0.11% of its pixels are over a drop and 1.3% beside an unmarked one, where the limits were 0.05% and 0.3%.

`_bridge_cracks` and the inference from an underside stay for routes alone. Without the latter, stairs that were seen from below had no route, and without a route the operator cannot send scouts.
Both give only unverified stretches. `_mark_upstands` was deleted and restored: a low beam that falls on verified floor can be mapped from too far for a
new verdict, so the mapped surface must be able to overrule `FLAT` in a ROS map.

Neither package ends smaller than in the previous release. This change added about 140 lines to `viewer/`, since stretches, the second planner, the overlay, the legend and the request outweigh the guesses.
It removed 58 from `model/sampling/`, which other work grew by 380.
