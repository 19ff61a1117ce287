# With little memory, a lone scout sheds samples instead of returning

**Found by** an independent test of the memory limits, on real processes.

**How it showed.** With 1.3 MB, two scouts that were out of range shed over half of their samples and explored on. `final_recall` was
0.45, against 0.975 with 2 MiB.

**Cause.** A scout turned back once its unsaved bytes exceeded 45% of `swarm.memory_bytes`. Near the smallest accepted memory, its fixed
needs left less than that. In `field`, scouts with 2 MiB were evicting their frames at about 25%.

**Fix.** A scout without neighbours returns once its samples displace its caches. The write schedule already used that signal, and it
precedes shedding at any memory size. A share of the memory that is left for samples was not built: it needs a second account of
what can be evicted.

**Result and cost.** In the first case, neither scout sheds a sample. A lone scout explores less before it turns back.

**Test.** `test_lone_scout_with_little_memory_stops_exploring_before_it_sheds` in `tests/nodes/test_memory_limits.py`.
