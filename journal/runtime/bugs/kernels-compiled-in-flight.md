# Scouts compiled kernels in flight, and the page waited for the compiler

An independent review of the device interfaces found both. On a new installation, every MuJoCo scout's loop stopped at 8 s for 19 to 47 s, and past 30 s its
drone lands for good. The page, which carries the recall, answered 26 to 50 s after a launch at which the drones arm within 3 s.

The warm-up is a hand-written sequence of calls, and nothing compared it with the code. It lacked `measure_gains`, `measure_view_gain`, `get_direction_sign`,
`_compute_corner_weights`, and the signature of `vote_on_patches` for mapped patches. Nothing precompiled the page's kernels, and the server computed a floor plan before it listened.

## Fix

- The warm-ups load those, and `viewer/warm_up.py` derives a plan, routes, a measurement and pictures from a map of one tile. `run`, `simulate`, `node` and `mujoco` compile it beside the nodes' kernels.
- A live page listens first, and computes afterwards.
- On devices, the page's process starts before the node, and loads its kernels while the node loads its own. The node's clock starts after both, and its first cycle
  follows the page's listener, so no beacon announces a launch that cannot be recalled.

## Keeping the warm-up complete

| Option | Outcome |
|---|---|
| Derive signatures from the annotations | Impossible: they name neither an array's dimensions and layout nor a record's fields |
| A recorded list of signatures | Not built. It is stale after any change of a type, whereas calls of the real classes follow such changes. It would lack the kernels that the recording never reached |
| Fly a small mission as the warm-up | Not built: a drone has no simulation, and a mission misses rare kernels. The incident of the test below never reaches `measure_gains` |
| **Calls, checked in two ways** | Chosen |

`testbed/kernel_signatures.py` parses every module of the nodes and the page, and fails if Python code names a kernel that has no signature after the warm-up. That covers rare branches,
but not a second signature. So it also flies two missions, with people, drift, restarts, a collapse, two tablets and two sorties, calls every GET route of the page's OpenAPI description
on the result, and fails on any new signature. Without the new calls, the first check names `measure_gains` and `measure_view_gain`, and the second `vote_on_patches`.
A second signature on a branch that neither mission takes would still go unnoticed.

An independent test of this fix found such a case: a driver's read-only depth image, as `np.frombuffer` returns it, compiled seven kernels at the first frame, and the scout stood for 30 s.
The filter of a driver's readings now copies every array into one dtype and layout, and a third check flies a driver that cycles through twelve.

## Cost

A tablet on devices starts when its page's imports and kernels are loaded too, in parallel with its own.

Tests: `tests/kernels/test_warm_up.py`.
