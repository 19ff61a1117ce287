# A delta that a new epoch has refused is restored beside its replacement (open)

**Found by** an independent test of the operator's recovery, on separate processes.

**How it showed.** Members crashed with deltas in flight, the operator recovered, and they restarted. In two runs, 2 and 3 deltas that
had been refused as `stale_base` were applied beside their rebased replacements. The audit accepts this.

**Cause.** `StateMachine._apply_delta` lets a `Restored` command overrule a refusal.

**Not fixed.** The leader refuses a stale delta without a log entry, so the shard does not know of the refusal when the delta is
restored. It also does not know whether the replacement will arrive: if the scout is lost, the restored delta is the only copy. A fix
needs logged refusals, or replacements that name the delta that they replace. Neither was tried.

**Test.** `test_refused_delta_is_not_restored` in `tests/nodes/test_restoration_after_recovery.py` is expected to fail.
