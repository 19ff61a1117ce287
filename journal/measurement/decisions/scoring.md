# Scoring the map

## Problem

The scorer decides the main figure, so it must be exact, and it is fixed from the baseline on. It
must also be cheap. `pollard` has 2.7 million reference points, 3,072 tiles that each arrive several
times, a sample every 5 s, and 460,000 frames whose rays decide which free cells are false. The live
display and `--stop-when-usable` need the same scores while 241 processes hold real time.

All timings are from one AMD EPYC host that also ran other work, with 4 workers.

## Distances

The usual method compares point clouds with a k-d tree. On one `demo` map (87,902 triangles), worst
floor:

| Method | Recall | Precision |
|---|---|---|
| **Exact point-to-triangle distance** | 0.9995 | 0.9980 |
| k-d tree over 4 and 8 million surface samples | 0.9994 | 0.9973 |
| k-d tree over the map's vertices, and over the thinned reference | 0.52 | 0.91 |

The cheap version measures the sample spacing, not the map, and would reward a finer mesh. The dense
version agrees with the exact one, and a test repeats that comparison from the exported files. The
exact one is also incremental: the reference is stored by voxel and the true triangles by cube, so a
tile touches only its surroundings.

## One pass, live

Each tile's share of every score is kept: areas per zone, the reference points that it matches, the
hole probes that it blocks. An update subtracts the old share and adds the new one. A separate
process at low priority follows the tablet's database, and traces the patrol's rays as mission time
passes. It is a process and not a thread because the launcher forks the nodes.

A sample is taken only once the tablet has committed a later status record. Sampling by the clock
would miss views that are decoded but not yet committed. With this rule, `report.json` of a live
`pollard` simulation and of `tilemesh report` on its files were byte-identical.

`pollard`, 300 s of flight and 30 s of drain, 22,408 deltas:

| Step | Wall | CPU | When |
|---|---|---|---|
| Building and flight plan | 10.1 s | 10.2 s | Before launch |
| Reference and indices | 10.1 s | 30.2 s | Before launch |
| Patrol rays | 7.8 s | 31.1 s | In flight |
| Decoding and scoring all views | 25.9 s | 104.6 s | In flight |
| Final scores | 4.0 s | 6.8 s | After |
| History, telemetry and audit | 9.4 s | 25.9 s | After |
| PLY files, pictures and HTML | 6.9 s | 7.7 s | After |

So a live run waits about 41 s in all and spends 0.4 of a core in flight; scoring from the files
took 80 s and 1.4 GB. Tracing all 1,200 s of a mission costs 230 CPU-seconds. Doing that before
launch would waste most of it on a run that stops when usable.

## Second profile

`tilemesh report` on a 200 s `pollard` run took 154 s on one core under the profiler. The largest
items that could shrink without changing a score:

| Item | Before | Change | Effect by itself, on 701 views of `demo` |
|---|---|---|---|
| Hole probes | 17.6 s | NumPy compared all probes with each view's bounds, and each remaining probe met every face. One kernel now culls by view and by face | 0.12 s to under 0.03 s |
| Point matching | 14.8 s | A dense array replaces a typed dictionary, and a box distance skips faces that cannot be closer | 0.62 s to 0.31 s |
| Cell traversal | 18.0 s | Unsigned range tests, and a preallocated result | 0.86 s to 0.73 s for 3,800 frames |

Together, on another 200 s run with six workers: 60 s to 50 s, and 165 to 135 CPU-seconds, with
byte-identical `report.json`, `scores.jsonl` and `map.png` (one run each).

Reading the replicas' disks in workers, with the workers' inherited objects frozen for the garbage
collector, gained less than expected. The audit of 56,506 deltas took 17.1 and 18.2 s before, and
16.9 and 15.0 s after. The wrong guess was that hot tiles unbalance the workers: the largest task
held 3% of the events. The largest item is decoding each delta and view once (37% of the time on
one core), which the audit cannot omit. Imports, history and logs take 7 s in the parent process.

The live scorer was limited to one core, so it could not catch up, and some runs with
`--stop-when-usable` ended 45 s late. It may now fork one worker per four cores when a large batch is
pending. The lag was not measured again.

## The flight bound

The bound needs the time at which some return first falls within 0.15 m of each reference point,
but only the first return of each voxel is kept. Time for recall 0.90, against a brute-force pass
over all returns:

| Rule | `demo`, three floors | The desk recording |
|---|---|---|
| All returns within 0.15 m (exact) | 42.7, 45.2, 50.1 s | 2.4 s |
| The point's own voxel | 44.6, 48.2, 51.0 s | never |
| Kept points within 0.15 m | 42.7, 46.3, 50.1 s | never |
| **Kept points within 0.20 m** | 42.5, 44.8, 49.6 s | 2.4 s |
| Kept points within 0.25 m | 42.0, 44.7, 48.8 s | 1.9 s |

The first version used 0.15 m, and reported "never" for a recording whose map was usable at 10 s.
0.20 m is within 0.5 s of the exact time and errs low, as a lower bound should.

## Readings that were not obvious

- **Holes.** An empty map blocks no probe, so "no surface in the hole" alone calls an unmapped hole
  open. The first version required most probes to pass through known cells. That asks for half of a
  large hole to be mapped, while the flight bound counts one ray through it; on `demo` the share
  stayed at 8 of 9 from 30 s to 55 s. Now one known cell is enough.
- **The reference ignores `duration_s`.** Otherwise a 5 s mission would be judged against 5 s of
  surface, and pass.
- **Outer walls.** They were first the bounds. A mesh's bounds have a margin of 1.25 m, which made
  its outer walls count as detail.
- **`backlog_recall`.** The scouts patrol after their return, so the surface seen *only* from out of
  range shrinks. In `pollard-dropout` it is 86,382 points at 430 s, 2,722 at 550 s and 171 at
  1,200 s. The key keeps its definition. `dropout_recall` covers the 181,618 points that had no other
  witness at the return, and `docs/scoring.md` says how to keep the patrol from hiding a loss.
- **Which scouts a fault hits** is known only at run time. The points are therefore kept per scout
  and per interval between fault times, so that no frame is traced twice.

## Wrong guess

Raising one deck by 0.16 m was expected to fail that floor's precision as well as its recall. With
the whole true mesh as the map it failed recall only: hidden faces and walls dilute the deck's area.

## Reporting a loss

A `final_recall` or `backlog_recall` under its limit was a parenthesis in the summary's third paragraph
and had no key in `report.json`, so a script had to know the limits. Making it a violation was
rejected: that changes the exit code, and a run that stops early has surface in transit without having
lost any. It is now the key `no_loss_failures` and a paragraph of its own. The key is derived from the
two recalls whenever a report is built or read, so that an earlier `report.json` does not read as a
pass.

## Errors that named the wrong cause

- A `sweep.json` of a later format was refused as a sweep with other options, and one with other keys
  as damaged; so was such a `report.json`. The version is now read before the rest.
- If the scoring process was killed in flight, the mission could end with a `BrokenPipeError`. The
  error now gives the process's exit code and says that `tilemesh report` scores the run.
- A first run showed only "Preparing" for about a minute. A line in every run would be wrong in all
  but the first, so a listener for Numba's compile event prints it. That event does not fire on a
  cache hit. On a busy host the line came after 1 s and the launch after 72 s.

## The scorer's edge cases

| Case | Rule |
|---|---|
| Area | Map triangles are divided until no edge exceeds 0.15 m, and each part counts with its area |
| Floors | A floor extends from 5 cm below its level to 5 cm below the next. The top of the bounds is a boundary plane too |
| Small floors | In a mesh, a floor with under 2% of the reference joins its smaller neighbour; the display shows `1+2` |
| Outer walls | The horizontal bounding box of the geometry, cut to the bounds |
| Outside the bounds | Not in the reference. Map surface there still counts toward precision |
| No map on a floor | Precision is 0 |
| No detail on a floor | Both detail scores are null, and condition 2 holds there |
| A hole is seen | A sweep ray passes through its opening |
| A hole is open | Most vertical probes through it hit no map surface, and at least one cell at the hole is not unknown. Probes extend 0.35 m above and below the level and keep 0.15 m from all true surface; a hole with room for no probe is not scored |
| Path | Steps between the centres of cells that share a face, from the entrance's cell or a neighbour in its line of sight |
| Seen to be free | A sweep ray entered the cell, and it holds no surface. Surface that lies on a face does not count |
| A cell cut by a slab | With surface up to 0.1 m inside, any state is accepted. With deeper surface, free is false |
| Rays | For a steered drone, those of the frames really taken. Under an autopilot, those of the planned frames, node faults ignored; those of the first sweep count even after `flight_time_s`. A ray with no return is free up to the sensor's range |
| The tablet loses its disk | Only the views on its final disk are scored |
| The run stops early | Every figure describes the map at that time, so surface still in transit lowers `final_recall` |

## The cost of scoring field

The scorer runs beside the mission at low priority, and forks workers while it lags. On 8 cores of an AMD EPYC,
`tilemesh simulate field --set duration_s=240 --set drain_s=0` takes 14 s before launch, 15 s more until the first score,
and 21 s after the flight.
