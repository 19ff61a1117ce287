# The viewer's process, page and version guard

## A child process

A route or an export holds a core for 0.3 to 11 s, much of it under the GIL, and the tablet's radio loop drops
frames once it is 8 frames (about 70 ms) behind. A server thread was therefore not built. The server is a
separate process at a lower priority that reads the tablet's SQLite file. It is started with `subprocess`, since
a forked child would inherit the tablet's open SQLite state. It gets the mission time through a pipe and exits at
end of file, so SIGKILL of the tablet leaves no server behind. The priority region goes back through the
annotations file, which makes a restart the same code path as a change.

## Own WebGL2, no bundle

Bundling three.js needs Node at install time, and the Python packages that ship a client are over 100 MB. The
page needs one shader, one camera and picking, so it is plain ES modules.

On `pollard` in Chromium's software renderer, from a committed tile to the 3D view:

| Change | Median |
|---|---|
| First version, multisampled | 1.29 s |
| Faces sorted by height, and those outside the cutaway not drawn | 1.59 s, on a busier host; no gain shown |
| No multisampling (one frame: 270 ms to 110 ms) | 0.35 s |

The triangle count was the wrong guess; fill cost was the limit. The sorting stays because it also removes the
hidden ceilings from the draw calls, but its gain by itself was not measured on a quiet host.

The page polls one status every 0.3 s. That already meets the 1 s target and needs no reconnection logic.

Opening the page on a server that had just started took 1.7 to 2.4 s, while the request and the cache-warming
thread decoded the same tiles. Computing the entrance floor before serving gives 0.8 to 0.9 s. This moves about a
second into the server's start and does not shorten the total.

## Versions across a restart

Serving only committed views covers a crash. After a rollback the server cannot know what it once served, so
the browser keeps the minimum versions, by mission id, in local storage. An answer is compared with the minimum
at the time of its request: comparing at arrival would reject answers that a later status had merely overtaken.
A plan is patched tile by tile, so one old tile does not hold back a floor.

## Bugs seen in screenshots

- Labels at the end of a route covered each other. They are now placed around their points, off the route.
- After the time slider moved, floor areas and the route of the previous time stayed on screen until the new
  ones arrived. They are now cleared.
- Drones of lower floors showed through the slabs and looked like part of the selected floor.
- Trust colours over red holes matched nothing in the legend. The plan is grey in that view.

## What a priority region gains

`benchmarks/priority_region.py`; mission seconds at which the tablet held 90%, without and with priority:

| Mission | Marked at | Region at finest detail | Region's surface | Other surface |
|---|---|---|---|---|
| `pollard`, seed 1, floor 9 | 100 | 186, 103 | 164, 162 | 159, 159 |
| `pollard`, seed 2, floor 2 | 120 | 212, 125 | 132, 130 | 156, 156 |
| `demo` at 60 kbit/s, seed 1 | 25 | 113, 30 | 35, 35 | 66, 66 |
| Seed 2 | 25 | 115, 30 | 39, 36 | 68, 64 |
| Seed 3 | 25 | 172, 31 | 64, 63 | 69, 68 |
| `demo` at 25 kbit/s, seed 1 | 25 | never, never | 153, never | 166, never |
| Seed 2 | 25 | 82, 87 | 94, 149 | 177, 157 |
| Seed 3 | 25 | never, 162 | never, 169 | never, 155 |

"Never" means not by 180 s. A slow radio was expected to show a gain in surface too. At 25 kbit/s it shows none:
two seeds are worse and one is better. The cause was not traced. Priority orders only the feed, so it cannot
help while deltas wait to reach the replicas.
