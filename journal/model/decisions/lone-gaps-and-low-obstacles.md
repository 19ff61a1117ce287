# A lone gap needs a likelihood ratio of its own, and close frames

**Problem.** [The rules against gratings](evidence-against-gaps.md) ask for half an expected pit in a pixel. In 24 halls with a gap of 0.15 m every 2 m, they verified a pixel over 433 gaps.
Kerbs and low bars were in 68 of 15,380 verified pixels of eight hazard buildings.

**The limit.** A ray sinks by its way in the gap over its distance: at most 5% of the camera's height at 3 m, against a noise of 1%, and only if a row of the image enters the gap at all.
One frame of solid floor is worth a log-likelihood ratio of about 2.5 at 1.5 m, 1.5 at 2 m, 0.3 at 3 m and 0.1 at 4 m. Explorers fly at about 2 m, and see no floor within 2.7 m.
So the floor that they verified in passing could not have shown a gap, and that share is lost to any rule that keeps the claim.

## Design

- `relief.py` measures each return against a symmetric window of its own image: the plane through opposite pairs in inverse depth, or the median height where that is nearer, as at a step.
- Each pair of adjacent returns gives a likelihood ratio, and a frame their mixture over the gap's position. A column sums the logarithms. A pixel needs 5, and its neighbours 2.
  The sum is valid if the mean of the inverse ratio over a true gap is at most 1, which a bench of single frames measured by height, distance and slope.
- Returns over 0.05 m and 3.5% above the reference are bumps. They reset a further slice under the first. The ledge rule now heeds the sign of the outer rise, and starts at 0.07 m.
- A confirmed gap or bump amid level floor is `CONFINED`, which overrules another scout's verdict.
- A scout judges a flight by the frames on its way, since near thin objects its camera has to face ahead: in hazard buildings, for 90% of the time in which it verifies.

## What was tried

Gaps that were ever under, or within 0.25 m of, a verified pixel, in replays of the 24 halls:

| Own pixel; neighbours | Verified, of the share without the rule | Under | Beside |
|---|---|---|---|
| None | 1 | 433 | 464 |
| 3; 1 | 0.78 | 20 | 38 |
| 4; 2 | 0.70 | 5 | 8 |
| **5; 2** | 0.67 | 3 | 8 |
| 5; 3 | 0.60 | 2 | 4 |
| 6; 3 | 0.56 | 2 | 3 |

Share of sound floor at 120 s, in a closed loop on an ideal mesh with ten buildings. It was 0.67 before. Runs differ by about 0.01.

| Step | Share |
|---|---|
| The rule, and flights judged by their way | 0.38 |
| No needs for columns without returns, which lie behind walls; areas of four tiles | 0.40 |
| The mean around the median as the reference, since beside an obstacle the median is a standard deviation too high; a looser outer margin; areas of 36 m² | 0.47 |
| Areas of four tiles | 0.50 |
| No gain: a free choice of height, more candidates, other weights, costs and counts of attempts | |

In full flights, two further wastes showed: roofs were assigned first, since they have the most open floor, and scouts spent half of their time on the last tenth of an area.
Roofs last and leaving sooner took one building from 37% to 48% at 130 s, and another from 39% to 47% at 190 s.

- **Failed: a threshold on pairs.** It found a gap at 3 m in one frame of ten, and left 12% of the floor verified on the old flights. The likelihood ratio left 25% at the same threshold of 4.
- **Failed: heights on slopes.** They are not linear in the image, and solid ramps drifted towards a gap from 3 m on. Inverse depth is linear.
- **Failed: `DROP` for a lone gap.** Floor between two kerbs, and the foot of a ramp, look like one: 63 pixels were red in six buildings with no drop near them.
- **The foot of a ramp** lies below both references. A fixed correction made the ratio invalid on slopes (1.4 instead of 1), so it follows the spread of the pairs.
- **Not built:** summing the evidence of several scouts. It is still the largest gain that remains, and needs a new section in deltas and views.

## Effects on other flights

- Scouts verified a small hall until 198 s instead of 150 s, since the least utility at which they stay had not followed the new scale. At 2 instead of 0.1, they rest at 142 s.
- Pages start anew after 200 s instead of 120 s, which is when many scouts only begin to verify. In a replay, that gave 6% more pixels, and 15% more squares of four.
- Two tests had assumed one flight's details. The page's test tapped at 25 s on a target that was not yet mapped; it now taps once there is a route, and keeps its 60 s from the tap.
  The test of refused findings allowed 7 searched cells to be missing from the last view, and a later retraction voided 17. It now requires every cell in a later delta, and all but 7 in some view.

## Results

`benchmarks.map_safety --first-seed 7000 --rod-count 2 --low-hazards`, on seeds that no rule was tuned on. Time allowed 52 of 100 buildings. They were flown before the first two changes of the last section.

| | At 70 s | At the end |
|---|---|---|
| Verified pixels | 25,162 | 89,692 |
| Over a drop or beside one, obstructed, or on mapped debris | 0 | 0 |
| With a step or a low bar | 2 | 1 |
| Routes; wholly verified; with an unsafe verified stretch | 1,402; 7; 0 | 1,473; 84; 0 |
| True floor that is verified | 8% | 31% |

**Both goals are missed.** One of the two pixels holds the tip of a tilted slab in its corner; the other was unverified again by the end. In ten further buildings (seeds 106 to 115) with the final code,
one pixel of mapped debris stayed verified. There, the mean verified share fell from 34.7% to 29.7% at the end, and from 23.5% to 15.6% at 100 s, where the goal was a tenth.
On seeds 8 to 1,199 of `test_lone_gap_of_15_cm_is_never_verified`, a pixel over the gap was verified in 6, and one within the test's margin in 18. Seed 888 is the expected failure.
`field-demo` was not measured again; it had 41 to 48% a minute after its map was usable.
