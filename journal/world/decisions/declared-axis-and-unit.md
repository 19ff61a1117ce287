# A mesh's axis and unit are declared, not inferred

## Problem

Each misread mesh had added a rule: areas, extents, headroom, slab thickness, doors, gables, furniture. Three expected failures showed that
this has no end, since each file equals another building: a hall in inches is a room in centimetres, a corner window is a door on its side, and
an inverted duct is a step. This replaces the first two decisions of `mesh-loading.md`, and the fixes in `../bugs/` that tuned them.

## Decision

The axis and unit come from keys, or else from the file: glTF's convention, DAE's declarations, or the header of our own PLY export.
Otherwise the file is refused with lines to paste, and with the size that they would give. The suggestion takes the reading with the
most doors, then the most area facing up, then the headroom nearest to 4 m.

Geometry still vetoes a declared y or z, since converters write z-up models to glTF unchanged. Doorways decide that, and without them the
mesh and its rooms must both be shorter along the other axis. What used to be a warning is now a refusal.

Measured on 78 buildings of `testbed/world/mesh_corpus.py` (13 kinds, seeds 900 to 905, to which nothing was tuned):

| File | Before | After |
|---|---|---|
| Declares nothing; five units, y or z | 33 right, 45 refused | 78 refused; the suggestion is right for 70 |
| Declares y truly | 72 accepted, 6 with a false warning | 77 accepted, 1 refused |
| Declares y, and has z up | 48 refused; 30 read on their side, 9 of them with a warning | 63 refused, 15 read on their side |

The old inference misread none of these 78, so the cost is real: 33 files now need two lines. The gain is that no file without a declaration
can be misread. The suggestion is wrong for one in ten, which is why it is only a suggestion. A false declaration remains a limit.

## Rejected

- **Inferring when the evidence is decisive.** That was the old rule.
- **Deleting the search for doorways too** (260 lines with the room survey). Not measured. It is the only evidence that a z-up shaft in a GLB
  is upright, and the suggestion uses it for the unit.
- **A veto on a declared unit.** A gate of 3 by 7 m is a door in feet. Not tried.

## Stored runs

An earlier run's `scenario.json` may lack the keys. Releases only ever inferred y or z, and metres, centimetres or millimetres, so
`restore_mesh_keys` tries those six against the run's `building_digest`. A run without a digest uses its `truth.ply`, or else the reading that gives its tile grid.
