# A floor's sunken deck was exported with the floor below

An independent test of the map found it. 45 m² of floor 1 lay 0.5 m below its level and were walkable on its plan, but
`export --floor 1` had none of the 41.8 m² measured, and `--floor 0` had all.

**Cause.** The rule that gives each face to one floor compared its height plus 0.3 m with the floors' levels, while a plan
shows surface down to 1.5 m below its level.

**Fix.** The boundary between two floors is a height for each pixel. It descends to a deck of at least 5 x 5 pixels that
slopes by at most 0.15 m across them, is nearer to the upper level, and is walkable on the upper plan but not on the
lower one. Each face still belongs to one floor. The exports now have 0 and 41.8 m².

**Tried.** Following every surface that only the upper plan shows moved parts of stairs and a hanging slab upward, and a
limit of 0.2 m moved a patch of a ramp. Existing export tests caught both. So steeper surfaces, and sunken decks that no
steps connect to their floor, still go with the floor below.

**Cost.** An export of one floor computes up to three plans; the time was not measured.

`test_floor_export_includes_its_sunken_deck` in `tests/viewer/navigation/test_split_levels.py` shows it.
