# `collect` omitted a victim that all replicas held

**Found by** an independent test of a record of clients' requests.

**How it showed.** The tablet was destroyed after a backup, and no spare ran. The collected run had the later victim on three replicas, but on no page or export.

**Cause.** Only a running tablet read the copies.

**Fix.** `collect` merges the intact records of this mission's replicas with those of the tablets.

**Cost.** It opens each replica's database once more.

**Test.** `test_collection_restores_what_a_backup_of_the_tablet_lacks` in `tests/viewer/markers/test_copies.py`.
