# A fallen slab had the verification of the floor under it

**Found by** an independent test of the map's answers: after a collapse, up to 1.4 m² of mapped debris stayed verified for up to 34 s, and 0.7 m² to the end.

**Cause.** No ray passes through buried floor, so nothing retracts it and its verdict stays. A plan took any verdict within 0.2 m of its surface's layer, which reaches up to 0.6 m above the floor.

**Fix.** `unverify_buried_floor`, in the one function that gives plans and routes their verdicts. A verdict is void if mapped surface lies 0.15 to 1.2 m above the lowest floor that it can mean,
or, for flat floor, a step lies beside it. The adjacent pixels lose theirs too. A scout that sees ground 0.2 to 0.42 m above its own column counts a hit there; it used to ignore such returns.
The merge is unchanged, so stored runs gain the rule.

**Tried.** The pixel's own probe line alone. A slab of 0.37 m lay in the cell of the floor, where a line keeps one top, and two pixels at its edge stayed verified.

**Tests:** `test_fallen_slab_does_not_inherit_the_verdict_of_the_floor_under_it`, and the slabs of `benchmarks.map_safety --low-hazards`.
