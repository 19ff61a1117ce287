# A vanished outcome record let a delta apply twice

The manual listed this limit, and a review of the project's records raised it. A new test reproduced it: delete one row of
`outcomes` under a running leader and repeat the delta, and it is merged a second time.

A checksum covers only a record that is found. Outcomes were counted at the start, and never again, so a damaged index made a
duplicate look new.

`OutcomeStore` now keeps a 16-bit digest of each writer's delta ids in memory. Before it answers "never seen", it reads that
writer's ids from the index and compares them. A mismatch restarts the service, which applies its log again. One missing id always
changes the digest; other damage goes unnoticed about once in 32,768 cases.

| Option | Verdict |
|---|---|
| Count all of the shard's outcomes for each delta | Reads every writer's ids, and misses a changed id |
| Hold the ids in memory | Grows with the mission |
| Leave it to the scrubber | A duplicate can arrive before the next pass |

It costs 2 bytes for each drone and open shard, and a scan of one writer's ids for each lookup of a new delta.

Test: `test_vanished_outcome_does_not_let_a_delta_apply_twice` in `tests/replication/storage/test_log_gaps.py`.
