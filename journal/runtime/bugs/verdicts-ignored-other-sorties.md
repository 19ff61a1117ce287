# `audit` and `recover` judged one sortie by itself

Independent tests on real processes found both.

- A recovery came too late for a restore, and the next sortie restored the deltas. The audit reported each as lost, since it checked a sortie's acknowledgements only against that sortie's logs. It now accepts a delta of a superseded log that
  a later sortie has applied. The check of the last map still requires it exactly once.
- In a later sortie, `recover` asked to accept the loss of over 100 deltas where none was at risk. It counted the acknowledgements of all sorties. It now counts those of the present one that neither a replica nor a tablet's archive has.

Tests: `test_audit_accepts_deltas_that_only_the_next_sortie_restores` and `test_recover_counts_only_the_deltas_that_are_at_risk` in `tests/missions/test_checkpoint_loss.py`.
