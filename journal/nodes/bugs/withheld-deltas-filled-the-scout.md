# After ten minutes without a tablet, scouts on one floor shed all that they saw

**Found by** an independent test of one flight's core.

**How it showed.** In a building of one floor, the only tablet was off for 780 s. After about 550 s and 1,100 deltas, the scout submitted nothing more, and flew on. The final recall was 0.764, and the audit passed.

**Cause.** On one floor, every acknowledgement waits for a tablet's archive. Short of memory, a scout freed a withheld delta's samples, but kept its payload and 1,000 bytes of objects for good.
Once those had filled the memory, only new samples were left to shed. Any other long withholding had the same effect.

**Fix.** Before it drops any unsent evidence, a scout packs all withheld deltas but each shard's oldest into five integers each. That is enough to ask for the outcome, to withdraw the delta and to count its samples.
Deltas with reports of people stay whole.

**Not chosen.** Forgetting them would leave deltas that are in the map without an outcome. Stopping the flight would end the search for want of an acknowledgement, although the shards commit.

**Cost.** If a collapse destroys every copy of a packed delta, its verdicts and colours are not written again, as its samples already were not. Two deltas a second still take 144 kB an hour.

**Test.** `test_withheld_deltas_take_a_few_bytes_each_and_are_all_acknowledged` in `tests/nodes/scout/test_withheld_writes.py`, which failed before. In the first case, the scout now sheds none of its last minute's samples, instead of all.
