# A dock of 1.3 m cut its whole hall off at that height

An independent test of the map found it. In a hall 4.5 m high with a gate of 3 m, floor 0 was Complete with 12 m² walkable,
while its plan had 187 m². A drone of 1.2 m got `target_too_tight` in the middle of the empty hall.

**Cause.** The dock is a floor, so floor 0 ended at 1.3 m. A ceiling was sought only 1.8 m further up, so no column had a
roof, and the gate joined the hall to the outdoors. A drone's goal had to lie wholly below 1.3 m.

**Fix.** A floor less than 2.3 m above another cannot be its ceiling. Below such a split level, the plan and the readiness
seek the ceiling up to the top of the grid, and only a drone's lowest cell must be below the next level. The hall now has
188 m², and the drone has a route.

**Not built.** Applying both rules to every floor would recompute each plan on any change above it, and let a tall drone
end on a sunken deck of the next floor. A hall with a mezzanine of 2.3 m or more therefore keeps the earlier rules.

**Cost.** The plan below a split level depends on all tiles above it; the time was not measured.

The two tests named `*_is_independent_of_a_split_level` in `tests/viewer/navigation/test_split_levels.py` show it.
