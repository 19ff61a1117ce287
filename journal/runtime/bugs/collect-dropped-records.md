# `collect` dropped histories and flights, and took the wrong disk

An independent test of the operator's tools showed three cases. After a restore, 118 history lines were missing. A replaced host
that resumed after the mission gave 32 false violations. After a replacement, the earlier flights were lost, and a good map was
"never usable".

**Cause.** Sources were ordered by their last record, and the last one's copy of a boot or a flight log won.

**Fix.** Each line file is now the union of all sources, ordered by time. The disk is that of the source that ran last, where
records of a single instant do not count as running; of two that ran to the end, the later start wins.

**Options.**

- Sorting by `t` would reorder a restart with an earlier clock. The key is the running maximum within each file.
- Choosing the disk by the latest start is wrong if the old host restarts for a moment beside its replacement.

Boots can now interleave, so the report sums counters per boot. The run is assembled in a staging directory, and `plan.json`
moves last. Result files are replaced atomically, since a kill or a full disk truncated them.

**Test.** `tests/runtime/hosts/test_collection.py` collects in every order of the sources. The three original cases pass.
