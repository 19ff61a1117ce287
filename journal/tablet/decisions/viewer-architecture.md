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

The mission id was a hash of the mission key, which a simulation derives from its seed. A browser took a second
simulation on the same port for a tablet that had been rolled back, and hid its tiles. A random key would end
repeatability, and an id on the tablet's disk would not survive a wipe. So the process that starts the mission
draws a run id, and the server appends it to the id that it serves.

## Bugs seen in screenshots

- Labels at the end of a route covered each other. They are now placed around their points, off the route.
- After the time slider moved, floor areas and the route of the previous time stayed on screen until the new
  ones arrived. They are now cleared.
- Drones of lower floors showed through the slabs and looked like part of the selected floor.
- Trust colours over red holes matched nothing in the legend. The plan is grey in that view.

## Content of the wrong time

The page caches a plan or a mesh under the sequences of its last status, but requested it for the slider's current
position. While the next status was delayed the two differed, and a plan of 0 s was shown under a clock at 98 s.
If the slider then returned, the key matched and the wrong plan stayed. Content is now requested for the time of
the status. Reading the code found this; a test that blocks the status request reproduces it.

## Exports in other programs' readers

The tests' own parsers accepted every export. A `demo` map with seven markers was then given to other readers:

| Export | Readers | Result |
|---|---|---|
| PLY | plyfile, trimesh | Correct, also when empty |
| GLB | Khronos glTF validator, trimesh | No error or warning; three hints that `bufferView.target` is unset |
| LAS | PDAL 2.10, laspy | Points correct. **No coordinate system**, which LAS 1.4 requires; it now has a local one in metres. **False value ranges**: laspy 2.7 declared the first point's `tile` and `tile_version` as both minimum and maximum (8 to 8, for versions 3 to 21); no range is declared now |
| PGM | GraphicsMagick, Pillow | Correct. The row order and the thresholds agree with Nav2's `map_io.cpp` |
| YAML | yaml-cpp, PyYAML, ruamel.yaml | **Notes read as numbers**: PyYAML writes YAML 1.1 and left `1e3` and `0o17` unquoted, which YAML 1.2 parses as 1000.0 and 15. Text that starts like a number is now quoted |
| PDF | qpdf, pypdf, Poppler | Valid, and the notes are verbatim. **Labels covered each other** for markers 1 m apart; each now takes the first free row above or below its symbol |

With 997 markers on one floor the PDF took 13 s before that change, 40 s with Matplotlib's `count_overlaps`, and
19 s with one array of boxes (one run each).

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

Measured again after writes and views were scheduled by their cost of waiting (commit abea1dc unless named). On
`demo` the region is 8 8 16 16 on floor 2. The last two columns come from the histories of the region's deltas:

| Mission | Marked at | Finest detail | Region's surface | Other surface | Submit to ack, p50 | Ack to tablet, p90 |
|---|---|---|---|---|---|---|
| `pollard`, seed 1, floor 9 | 100 | 211, 104 | 149, 145 | 154, 154 | | |
| `pollard`, seed 2, floor 2 (c234ce2) | 120 | 120, 120 | 129, 121 | 154, 153 | | |
| `demo` at 25 kbit/s, seed 1 | 25 | 110, 52 | 60, 59 | 88, 95 | 8.5, 5.0 | 7.1, 1.2 |
| Seed 2 | 25 | 111, 54 | 64, 69 | 111, 93 | 23.9, 13.0 | 16.1, 2.5 |
| Seed 3 | 25 | 65, 53 | 80, 79 | 115, 110 | 5.6, 7.1 | 12.4, 1.0 |

On the slow radio, detail now comes 12 to 58 s sooner, and surface still does not. The feed does its part: with
priority, 90% of the acknowledged deltas are on the tablet within 2.5 s. But the last of the region's four tiles
gets its first acknowledgement only at 52 to 54 s, and without priority the median delta already reaches the
tablet within 0.4 to 3.7 s. The wait is before the replicas, and scouts do not know the region. Passing it on to
them was not tried. In the second row the tiles already had their finest detail when they were marked.

The first row again, at two later commits: the region's surface took 160 and 130 s at 39388dc, and 135 and 134 s at
6c5acca. Its finest detail took 212 and 104 s, and 210 and 104 s. The gain in detail repeats; a gain in surface does
not.
