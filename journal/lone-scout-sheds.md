# With little memory, a lone scout sheds samples instead of returning

**Found by** an independent test of the memory limits, on real processes.

**How it showed.** With 1.3 MB, two scouts that were out of range shed over half of their samples and explored on. `final_recall` was
0.45, against 0.975 with 2 MiB.

**Cause.** A scout turns back once its unsaved bytes exceed 45% of `swarm.memory_bytes`. Near the smallest accepted memory, its fixed
needs leave less than that.

**Fix.** None has been tried. The limit could derive from the memory that is left for samples.

**Test.** `test_lone_scout_with_little_memory_stops_exploring_before_it_sheds` in `tests/nodes/test_memory_limits.py`, an expected failure.
