# Model

Tiles, sampling, merging, coding and appearance.

## Decisions

| Entry | Decision |
|---|---|
| [scene-model](decisions/scene-model.md) | Keep one distance per facing direction, since a single signed field loses thin surfaces |
| [appearance](decisions/appearance.md) | Train as many features as texels, and send only blocks that pay for their bits |
| [appearance-redesign](decisions/appearance-redesign.md) | Keep colour samples in 3D; send markings first, and the rest once the map stops growing |
| [unlearning](decisions/unlearning.md) | Count rays against surface on the scout, and send only the retractions |
| [evidence-age](decisions/evidence-age.md) | Order evidence by its observation time, not by its arrival |
| [decoder](decisions/decoder.md) | Run the MLP only where a surface is extracted, to undo quantization and noise |
| [codecs](decisions/codecs.md) | Code views and deltas with a range coder and a learned context network |
| [merge-rule](decisions/merge-rule.md) | Train on a fetched base, and merge with that base as a prior |
| [moved-surface](decisions/moved-surface.md) | Moved surface is found by mean residuals and steps, and replaced in one piece |
| [observation-times-for-a-week](decisions/observation-times-for-a-week.md) | Observation times have 24 bits, and pay for the third byte only after 18 hours |
| [undated-views](decisions/undated-views.md) | A cell on which an undated view and a delta disagree becomes unknown |
| [person-detector](decisions/person-detector.md) | Judge a warm object by a product of physical cues, summed over one pass |
| [verified-floor](decisions/verified-floor.md) | Walkable floor takes positive evidence from raw returns |
| [evidence-against-gaps](decisions/evidence-against-gaps.md) | Returns that sink below their neighbours show gratings, and verified floor keeps 0.5 m from any doubt |
| [lone-gaps-and-low-obstacles](decisions/lone-gaps-and-low-obstacles.md) | A lone gap needs a likelihood ratio of its own, and close frames |

## Bugs

| Entry | Bug |
|---|---|
| [barriers-were-erased](bugs/barriers-were-erased.md) | Grilles and guard rails were mapped and then erased |
| [blank-base-kept-removed-walls](bugs/blank-base-kept-removed-walls.md) | With a blank base, removed walls stayed |
| [concurrent-deltas-closed-small-holes](bugs/concurrent-deltas-closed-small-holes.md) | New holes stayed closed after concurrent writes, flat frames, late reads or on a blank base |
| [deck-seen-edge-on-stayed](bugs/deck-seen-edge-on-stayed.md) | A fallen deck stayed if it was seen through only at a flat angle |
| [fallen-floor-stayed-walkable](bugs/fallen-floor-stayed-walkable.md) | Floor that fell during a dropout stayed walkable |
| [fallen-slab-counted-as-the-floor](bugs/fallen-slab-counted-as-the-floor.md) | A slab of up to about 0.25 m that falls on mapped floor is not mapped (open) |
| [fine-gratings-read-as-holes](bugs/fine-gratings-read-as-holes.md) | A walkable steel grating reads as a hole (open) |
| [full-tile-dropped-surface](bugs/full-tile-dropped-surface.md) | A full tile dropped acknowledged surface |
| [grating-hid-behind-its-own-noise](bugs/grating-hid-behind-its-own-noise.md) | A grating of deep bars hid behind the estimated noise |
| [late-retraction-stopped-replicas](bugs/late-retraction-stopped-replicas.md) | A valid delta with a late retraction raised an error in each replica that applied it |
| [lukewarm-clutter-was-listed](bugs/lukewarm-clutter-was-listed.md) | Lukewarm clutter was listed as people |
| [merged-view-and-backlog-lose-rubble](bugs/merged-view-and-backlog-lose-rubble.md) | After a recovery, a merged view and a backlog removed each other's rubble |
| [noisy-depth-turned-floor-red](bugs/noisy-depth-turned-floor-red.md) | With 2% of depth noise, most sound floor was red |
| [open-grids-became-floor](bugs/open-grids-became-floor.md) | Holes under an open grid of bars became floor |
| [outliers-passed-for-bars](bugs/outliers-passed-for-bars.md) | Outliers passed for bars, and accumulated over an incident |
| [single-patch-hole-stayed-closed](bugs/single-patch-hole-stayed-closed.md) | A new hole that contained only one whole patch stayed closed after a late read |
| [small-fallen-deck-counted-as-an-obstacle](bugs/small-fallen-deck-counted-as-an-obstacle.md) | After a recovery, a small deck that had fallen counted as an obstacle, and covered its drop (partly open) |
| [verified-floor-covered-gaps-and-kerbs](bugs/verified-floor-covered-gaps-and-kerbs.md) | Verified floor covered lone gaps, narrow kerbs and low bars |
| [visible-person-was-missed](bugs/visible-person-was-missed.md) | A visible person was missed in the cold, beside a hot object or with missing pixels |
