# Steered flight

## The problem

A planned position is a pure function of the scenario and the time, and the radio, the faults, the
sensor and the scorer all relied on that, in every process and on every host. A steered position
depends on a node's commands. It has to survive that node's SIGKILL or SIGSTOP, be readable by 240
other processes for every radio frame, and reach a scorer that may run a year later.

## A command becomes a complete leg

| Option | Verdict |
|---|---|
| Step all drones in a physics process | Not built. Every command would be a round trip, and a step of 50 ms moves a drone 1 m at the highest allowed speed, through any wall |
| Integrate in the node's own process | Not built. A crashed node's drone would freeze, and so avoid the wall ahead of it |
| **Resolve the command at once into three keyframes, with its touchdown, collision or empty battery** | Chosen. Positions stay a function of time between commands, and nothing runs while a drone flies |

The distance to a triangle is convex along a line, so Newton's method from the start of the leg
reaches the first contact from below, and a drone that moves along or away from a triangle needs one
evaluation. The planner's `advance_sphere` steps by the clearance and gives up after 24 steps, which
would destroy a drone that flies close beside a wall. The same rule settles a collapse: a drone that
debris already touches is destroyed only if it moves closer.

On `field` (68,326 triangles, random legs of about 2.4 m, CPU time on a loaded host):

| Step | Time |
|---|---|
| First contact against all triangles | 3,056 µs |
| With the rasterizer's box hierarchy, now `TriangleTree` | 26 µs |
| A whole command and one frame's pose, both appended to the log (408 bytes) | 71 µs |
| One position from shared memory; all 241 | 1.5 µs; 3.2 µs |

Shared memory holds only the current leg, in two slots, so that a writer can be killed at any
instruction. A link that is evaluated for a time before the latest command uses that command's start.
The error is the speed times the lateness: 9 mm for one frame's air time, and more for the frames that
a paused process reads when it resumes.

The node's host stops calling the node at the collision's exact time. The supervisor removes the
process and the disk 1 s later, since a node that lags the clock may still turn away in its own time.

Across hosts, each datagram's envelope carries the sender's position, and a broadcast goes to every
remote drone, which checks the range itself. No host knows all positions, so hosts could not draw the
same targets for a fault with `floors`; that combination is refused.

## Scoring from the frames taken

The scorer could have got rays from the nodes' hosts, or inferred frames from trajectories and fault
records. The first puts scoring on the nodes' critical path, and the second is wrong when a process
restarts late. So the log holds each frame's pose, and the scorer renders it again without noise:
0.66 ms a frame. A landed drone costs nothing.

`explored_s` of a planned mission must leave out the frames of scouts that were down. Tracing a
second time would double the scorer's cost, so cells and holes joined the points that were already kept
per drone and epoch. A `destroy` starts no epoch any more and is cut by time, since `field-1000` has 100
of them. `demo`'s `scores.jsonl` stayed byte-identical.

The reference sweep is planned with the planner's own replica count, even where an exploring swarm
has fewer, so the task is the same in both navigations. With `search_bounds`, the free path and the
free cells are scored inside the building's own grid: otherwise a path up the outside of the facade
would reach every floor.

## One point-triangle distance

The planner now uses the scorer's `find_closest_point`. Clearance is rounded down to 255 levels, and
axis-aligned walls lie exactly on level boundaries, so the plane's distance is kept where the two agree
to rounding. Flights were bit-identical on four `demo` seeds, `pollard` and the five sample meshes, and
planning `pollard` took 10.1 and 10.4 s in the two versions.
