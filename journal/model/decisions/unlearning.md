# Unlearning: votes on the scout, retractions in the delta

## Problem

Nothing could remove a merged patch. A person who walked away stayed on the map. One stray sample
closed a 0.5 m hole for good, so `demo` seeds 101 and 122 were never usable. A sensor with 0.5%
outliers, 5% dropout and 0.5° of attitude noise gave a detail precision of 0.41 and a free recall of
0.29 after 180 s, with 541 bytes a view instead of 65.

Figures are per tile and without a radio unless stated. For *small holes*, the generator was patched
so that every opening is 0.5 x 0.5 m: 18 per `demo` building, scored at 120 s.

## Where the votes are counted

| Option | Verdict |
|---|---|
| Misses in the delta, against a clamped weight on the replica | Not built. Views carry no weights, and the redundancy filter leaves most patches with one delta, so a weight says little. A patch with two writers would need two passes to go |
| A counter of empty space per 0.25 m octant | Not built. It needs no base, but level rays never clear an octant inside a small hole, and after a dropout it would erase surface that fell in the meantime |
| **Clamped scores on the scout, and a decisive retraction** | Built. The tile state keeps its format, and only conclusions use the radio |

A scout usually reads a tile after passing it, so it keeps its last 32 depth images (225 kB, evicted
under pressure) and replays them on each view. That also bounds the age of evidence against surface
that the scout has not seen before.

A released payload cannot start with the fixed-width flag and then a cell state of 3. A MessagePack
map with small keys starts with exactly that, so sections needed no new format version.

## The vote, in the order tried

| Step | Small holes closed | Deltas in the sweep | Retracted patches, ordinary `demo` |
|---|---|---|---|
| Before | 34 of 36 | 4.07 | 0 |
| One score: a ray ends in the patch, or passes through it | both of 2 | | 10.1 |
| Floors: weights from measured likelihood ratios | 19 of 36 | 4.31 | |
| A new floor patch needs a favourable score | 9 of 36 | 4.44 | 6.8 |
| Heavier misses, and a stricter score | 5 of 36 | 5.32 | 6.8 |
| Two scores; the sensitive one counts only amid level floor | 6 of 36 | 4.22 | 2.8 |
| Any patch amid level floor needs core hits (dropped) | 4 of 72 | 5.08 | |
| Instead, only one that adjoins a wall | 8 of 72 | 4.42 | |
| **Also one that fills a gap in mapped floor;** wider level tolerance | 1 of 72 | 4.59 | 3.4 |
| Rays that land just beyond a patch count against it (dropped) | 2 of 72 | 4.80 | |
| Two near core hits instead of one (dropped) | 0 of 72 | 5.14 | |

Four new seeds then gave 1 of 72, and two with the dirty sensor 1 of 36.

The first guess, that rays pass through a small hole, was wrong: a level camera sees only the hole's
far wall, two or three pixels high, and a quarter of those pixels get a floor normal. Rays per patch in
one sweep, from within 3.8 m, showed what does separate the cases:

| Ray ends | Patch in the hole | Patch on its rim |
|---|---|---|
| With a floor normal, within 0.09 m of the centre | 0.8 | 16.4 |
| With a floor normal, nearer to the edge | 4.4 | 14.9 |
| On a wall that faces the centre, over 0.08 m below | 19.0 | 0.8 |

With one score, that last signal also cut holes into stairs, ramps and tilted slabs, and scouts then
refilled them, over and over. Hence the second score, and the test for level surroundings.

## Traps

- **Quantized slopes.** A view can hold a patch 0.1 m above a descending ramp, and rays cross it. A miss
  now needs the point 0.16 m inside the solid to be seen through too.
- **A sheet seen edge-on.** A camera in the plane of a sloping sheet erased 85% of it. Neighbours now
  give the slope, and views flatter than 9° do not vote. Adjacent patches still lost a quarter of the
  sheet, since they share a quantized distance; adjacent sites work.
- **Thin posts against far slabs.** A hit must outweigh several misses, or posts vanish between rays.
  But then a fallen slab at 5 m went slowly: 83% within 30 s of the third frame through it, median
  12 s. A full vote per frame for patches with neighbours along both axes gave 96% and 4 s. The rest
  lies mostly near the outer walls; counted from the ninth frame, 98.7% goes in time.
- **Kerbs.** Replacing a patch that is covered within its site flipped between a kerb and the wall
  behind it. The cover must be 0.22 m in front, and hit in its core.
- **Nobody looks.** A scout with a cached view never learns of another's phantom. Reading every tile in
  sight would be about as much traffic as the first sweep, and reading changed ones about half of that
  (estimates). So a replica compares cell states between the two versions, and names only conflicts.

## The dirty sensor

Outliers are removed before anything else, since a long one also frees cells behind walls. With that
filter and the first vote together, detail precision went from 0.41 to 0.999 and a view from 541 to 70
bytes. A fixed tolerance of 6% lowered the recall of a 16 x 12 sensor from 0.980 to 0.960; one that
grows with the pixel's width gives 0.972. Depth noise 0.05 with pose noise 0.1 m became usable (detail
precision 0.70 to 0.87).

## Free cells in a wall

At an entrance, rays run along the outside of a wall that no ray hits, and 2 cm of pose noise put them
inside it: 2% of free cells were false. A 7.5 cm margin around each cell's centre planes gave none, but
lowered the tunnel's free recall from 0.854 to 0.822. Applied to grazing rays only, it leaves 0.836.

## Costs

A frame costs 2.2 million operations instead of 1.1, and a buffered patch 14 bytes instead of 12. With
`pose_drift_m = 0.02`, which is unusable either way, scouts retract each other's surface: 24 deltas a
tile in 180 s instead of 16. With the radio, `demo` seed 201 is usable at 50 s as before, but sends
2.1 MB in 180 s instead of 1.5: 1,003 deltas instead of 814, and the conflict queries.

## At scale

These 240 s runs of `pollard` precede the full vote for wide surface.

| Run | Usable | Holes open | Deltas | Sent |
|---|---|---|---|---|
| Seed 31, before | 150 s | 97.1% | 17,171 | 43.1 MB |
| Seeds 31, 32, 33 | 150, 160, 150 s | 100% each | 18,400 to 18,500 | 48.6, 50.0, 50.3 MB |
| Seed 31, dirty sensor, stopped at 260 s | 150 s | | | |

Two floors with 40 drones and the dirty sensor stayed usable from 110 s to 1,200 s, at a detail
precision of 0.995. They still wrote three deltas a second at the end.

Large floors unlearn more slowly than `demo`, since a scout sees most points in a few distant frames
per round. Only 50% of a fallen floor of `pollard` went within 30 s of the third frame through it. With
the full vote, on the two-floor version, 85% did: 93% from the fifth frame and 96% from the ninth.

## The remains of fallen surface

The first guess for the rest was late reads. But for over 90% of the late points on two floors, the
scout that saw through them read and wrote their tile within 30 s. The votes were too cautious: the
remains of a slab look like a thin post, the top of a fallen car at camera height like a sheet seen
edge-on, and a confirmed patch needed a fourth frame. These three were not measured apart.

In a trial, a tile counted as changed for 64 frames once 12 patches were seen through or missing from
a newer view. There, two frames decided, with no protection for thin or edge-on surface.

One run each, seed 5, with floor 1 collapsing: three floors of 24 m with 24 drones, at 60 of 150 s; and
two of 64 m with 40 drones, at 130 of 260 s.

| Small, large | Gone in 30 s | Never gone | Delay p90 | Sent | Usable again |
|---|---|---|---|---|---|
| Before | 85.9, 81.5% | 0.19, 2.60% | 37, 54 s | 1.49, 5.02 MB | 75, 190 s |
| Changed tiles | 98.5, 94.8% | 0.28, 0.33% | 14, 16 s | 1.47, 4.91 MB | 75, 170 s |
| Also written sooner | 98.8, 95.2% | 0.33, 0.40% | 13, 11 s | 1.50, 5.06 MB | 70, 165 s |

Neither was kept: the grazing-ray test, whose scene never changes, lost 3.6 m² of true thin surface,
and 15% of a post with the dirty sensor. Untried: keep the edge-on protection, and require more patches.

Keeping more than 32 frames for late reads was not built. Views have no timestamps, so an old frame
would as readily erase a slab that has fallen since, and mark its cells free.

## Free space under a level camera

The grazing margin cost a recorded room of 48 m² some free space: 40.3 m² are shown free, and 43.6 m² before. Free
space is traced along the same image rows in every frame, so a level camera leaves 80 cells just below its own height
unknown. Staggering the rows from frame to frame gave 45.2 m². That was tried on this room alone, and is not adopted
until its false free share has been measured.

## The resulting rules

A ray that ends on a patch votes for it, and one that passes through votes against it. Hidden and edge-on patches get
no vote. Scores are clamped, so a few frames outvote surface of any age, and two remove a fallen deck. A ray that enters
a small hole is recognized by its depth against the floor to its left and right in the same frame. Between writes, a scout asks the shards in
sight whether the map contradicts what it has seen, and reads those tiles.

| Event | The scout's next delta |
|---|---|
| Rays pass through a mapped patch, or end on the wall of a hole below it | Retracts the patch, unless it has moved since the base |
| New surface covers a patch of the same site | Replaces the patch |
| New surface stands in free cells | Makes the cells just behind it unknown |

A delta carries its observation times, and a tile keeps the newest time of surface and of open space per cell. Times
come from the scouts' clocks. No promise depends on them: a clock that is 10 s off misorders only evidence from within
10 s of a change.

## The patches that kept returning to small holes

`demo` seed 943 ended unusable: a hole of 0.5 m, seen almost only from 3.6 m or more, collected patches for two
minutes. Three causes were found, the largest last.

- **Too few votes.** A drop needed a wall normal, and a ray end 6.5 cm beyond a patch that is quantized to 9.4 cm. But
  the pixels 0.7 m to the left and right share the frame's pose error, and against them a ray that enters the hole is
  too long by up to ten standard deviations. Such a pixel now votes where its ray crosses the floor's plane.
- **One contradicted patch was not worth a write.**
- **Recessed patches were exempt.** Samples from the hole's wall average to a patch about 0.1 m below the deck, or in
  the next layer. It failed the test for level surroundings, so it passed for a step, whatever its score.

The table gives the share of the scoring's probes that are blocked, with no radio, in buildings whose 18 openings are
all 0.5 m wide. Each row is on top of the last, and the seeds were used for tuning.

| Change | Exploring flights, dirty sensor | Closed | Planned flights, at 60 and 180 s |
|---|---|---|---|
| Before | 15.9% | 6 of 72 | 10.9 and 2.9% (54 holes) |
| Rays compared within their frame | 9.9% | 4 of 72 | 7.2 and 1.4% (54 holes) |
| One patch in a hole is worth a write | 8.2% | 2 of 72 | |
| Lower thresholds, and a reach of 0.15 m instead of 0.125 m; recessed patches count as level | 4.0% | 1 of 108 | 5.7 and 0.5% (108 holes) |
| **Thresholds raised again; one core hit fills a gap; copies in the next layer are withheld** | 5.7% | 1 of 108 | |

The last row gives some of the gain back, because every withheld patch of true floor is an unknown pixel. On three
ordinary maps, the unknown share of the ground floor's walkable area was 2.3% before, 2.5% in the fourth row and 2.2%
in the last. Without any withholding it is 1.5%, but 5 holes of 108 close. Ordinary buildings get 2 to 6% more deltas,
and the fire station's scores did not change.

What failed: a vote at the middle of the ray's path through the hole (13.1% against 9.9%), and dropping the samples of
such rays (6.6% against 7.2%), which would also lose the floor of a shallow pit.

## A collapse makes scouts lost

On two floors of 64 m, a whole tile of fallen slab stayed for 56 s although a scout had contradicted it at once. A
collapse conflicts with the map, so six of the scouts were lost for up to 20 s, and a lost scout shed each tile that
came due. It now keeps them unless its depth images have shown a wrong motion. Keeping them always was not an option:
a yaw error that ends by itself leaves no shift by which to discard them.

Most other late points had exactly three frames through them, the last too flat or too distant to vote. So two frames
now mark level surface as changed. Together, on the runs that showed the causes:

| Run | Gone within 30 s | Pixels over a drop, walkable after 30 s |
|---|---|---|
| Two floors of 64 m, 40 drones | 97.8%, then 99.0% | 153, then 0 |
| `field-demo`, floors 1 and 2 collapsing at 65 s | 96.1%, then 99.1% | 24, then 0 |

On new seeds, simulated:

| Run | Gone within 30 s | Pixels over a drop, walkable after 30 s |
|---|---|---|
| `field-demo`, one floor at 90 s or two at 65 s: the six of seeds 1321 to 1328 in which a scout saw it | 98.8%; 96.2% in the worst run | 15 of 17,946, all in one run; 11 stayed |
| Two floors of 64 m, seed 1329 | 97.4% | 135 of 16,266; none stayed |

Eight pixels in two runs were walkable again after being a hole; they were not examined. In the worst run, most of the
late points lay in one tile, whose scout flew at the slab's own height. On seed 1329, nine scouts were lost for up to
24 s, and a lost scout still writes nothing.

`demo` seeds 943 and 1331 to 1354, and `pollard` seeds 1301 to 1303, stayed usable and ended with every hole open.
