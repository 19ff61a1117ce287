# Repeating `node` overwrote the host's result, so an invalid run became valid

An independent test of the operator's tools stalled a node for 25 s, and restarted its host. The run was valid, with a
`worst_stall_share` of 0.0007.

**Cause.** Each start wrote the same file, and `collect` kept one result per config.

**Fix.** A later start writes `CONFIG.start-N.json`, and `collect` merges the reasons and stalls of all. So an orderly restart
leaves the run invalid as "interrupted", while a kill, which writes no result, leaves a named outage. Dropping that reason was
rejected, since it would weaken the documented rule.

**Tests.** `test_repeated_start_keeps_the_earlier_result` and `test_results_of_all_starts_count`. The original case is invalid now.
