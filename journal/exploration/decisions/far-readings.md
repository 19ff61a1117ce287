# A run of zeros is free up to its nearer end, and needs no second look beyond

## The problem

A 16-bit depth camera reads 0 beyond its range, as it does on a dark surface and in a dropout. In a hall, the rays within 12 degrees of
the horizon meet nothing in 6 m, so exactly the space at the drone's own height stayed unknown. `field-demo` with
`far_reading = "none"` was explored at 84 s and usable at 95 s, against about 40 and 50 s.

The map needs no inference: that run met the limit on free cells from returning rays alone. So the tablet's free cells, holes and verified
floor never rest on a zero, and only the flight does.

## What was tried

`python -m benchmarks.exploration field-demo`, mean `explored_s` of three to six seeds. A run that was not explored at 55 s counts as 65 s.
A sensor that reads inf takes 40 s.

| Free for the flight | Counts as looked at | Explored, s |
|---|---|---|
| Only returning rays | The same | 84 (one mission) |
| A gap whose two ends both leave the range | The same | Over 93 |
| Any gap, up to its nearer end | The same | 53 |
| That, and up to a range edge on the ray's side of the horizon | The same | 51; frees the head of a dark person |
| Any gap, up to its farther end | The same | 45; frees a dark vehicle |
| Only returning rays | Every ray, up to the range | 62 |
| Any gap, up to its nearer end | Every ray, up to the range | 43 |
| That, but a gap with one end only up to that end's height | The same | 57 to 61 |
| That, except above the rim of a hole | The same | 45 |
| That | Not beyond the farther end, unless that is a range edge | 49 |
| That (kept) | Not beyond two ends of similar depth | 48, against 41 with inf, on six new seeds |

**Wrong guess:** that the inference decides the time. The cost was in the survey: scouts flew to every voxel that stayed unknown,
although no ray would find surface there. A second mask, `CROSSED`, separates "looked at" from "free". It takes 131 kB, and only with
such a sensor. Keeping it in the two existing masks, as "free and occupied", would have made every reader of either mask unsafe by default.

The strictest rule was worse than none, since a gap without evidence must also stop the voxel map from bridging it like a dropout.
Without that, a dark column of three pixels is free.

A gap that reaches the image's border is the hard case: a hole and a dark ceiling give the same zeros. Limiting it to the height of its one
end is sound, but then drones seldom find the way up. The far rim of a hole decides: it returns from above the ceiling behind it,
which no wall under a dark ceiling does.

## What cannot be decided

- **A dark object that floats** in its image columns: a pipe at eye level, a table top, a hanging sign. One that lies within the band of
  far rays changes no pixel, so no rule can find it. One that hides floor looks like a hole in that floor. A free depth of 0.8 times
  the end's covers a ground clearance of a fifth of the camera's height.
- **A dark ceiling lower than 2 m** over an open floor looks like the sky, and a bright beam under a dark ceiling like a rim.

These can cost a drone, but change nothing on the tablet. `tests/exploration/test_far_readings.py` has ten dark objects that stay unknown.
