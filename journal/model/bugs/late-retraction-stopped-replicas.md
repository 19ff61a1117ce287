# A valid delta with a late retraction raised an error in each replica that applied it

**Found by** an independent test of the map, with catwalks that broke while the scouts were out of range.

**How it showed.** `ValueError: operands could not be broadcast` in `order_delta`. The delta was committed, so each replica of its shard stopped.

**Cause.** A late retraction has one tick per patch. If another scout has marked a cell as thin since the delta's base, the merge drops
the retracted walls of that cell. It dropped their keys, but not their ticks.

**Twin.** A scout halves a retraction that exceeds the payload. That kept all ticks too, and raised an error in the scout.

**Fix.** Both drop the ticks with their patches. No format changes, and a delta that could be merged before gives the same state.
The first case, in which 4 of 5 replicas had stopped, now ends without a violation.

**Tests.** `tests/model/test_retraction_times.py` merges late retractions into states with random thin cells, and halves one. Both failed before.
`tests/model/test_merge_properties.py` merges the deltas and views of random scenes in any order; 6 of its 8 seeds failed before. A longer run
of that kind, with 43,000 merges, raised no further error. Any other error in a merge would still stop the shard's replicas.
