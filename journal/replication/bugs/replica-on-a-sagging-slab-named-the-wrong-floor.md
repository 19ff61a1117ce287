# A replica on a sagging slab named the wrong floor, and one collapse took 38 acknowledged deltas

**Found by** the audit of `benchmarks.limit_missions lost-floors`, seed 7311.

**Cause.** A replica had landed on a sagging slab at 12.04 m, just above the level of floor 4. Its pose error was -0.06 m, and stays as it is after the landing. So it reported floor 3.
Its shard's other members were on floors 4 and 5. The leader took the copies as spread, and the collapse of those two floors destroyed all three. A rerun showed the floors 4, 5 and 3 at the first acknowledgement.
The rule is as old as the withheld acknowledgements. In three other flights of `field`, two of 144 replicas rested within 0.04 m of a level; most rest 0.31 m above theirs.

**Fix.** A landed replica within 0.1 m of a level reports an unknown floor. Its copy does not count toward the spread, on either side, and the leader chooses members that are spread without it.

**Cost.** None for other replicas: their messages are unchanged. If the other replicas cannot spread, the shard waits for a tablet's archive.

**What remains.** A height error of over 0.1 m can still name the wrong floor: on a sagging slab at once, and on a level one from about 0.4 m. A replica in flight has no margin.

**Test.** `test_copy_on_a_sagging_slab_does_not_count_as_spread` in `tests/replication/raft/test_collapse.py`.
