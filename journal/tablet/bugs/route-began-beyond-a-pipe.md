# A route from beside a pipe began on its far side

An independent test of the map found it. With a start within 0.2 m of a pipe at 1.3 m, 28 of 28 queries for a person of
1.5 m had a route to the other side.

**Cause.** Only the line from the start to a point 0.75 m above the first node was tested, and it passed under the pipe.

**Fix.** For a person, each pixel's obstacles between that line and the head count too. Pixels are tested instead of
cells, so that a pipe above the head closes nothing. None of the 28 queries has a route now.

**Cost.** A start under a wide obstacle that is lower than the body gets `start_closed`, as can one within 0.2 m of a
rail. Of 224 starts beside four barriers, 8 get it, against 3 before this fix and that of the
[gaps in rails](routes-crossed-gaps-in-a-rail.md).

`test_route_from_beside_a_pipe_begins_on_that_side` in `tests/viewer/navigation/test_split_levels.py` shows it.
