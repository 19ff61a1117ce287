# A damaged checkpoint or archive was skipped silently

Three independent tests found it on real processes, by flipping one bit. In a checkpoint, that dropped all of a tile's deltas of that sortie from the next map, while `replay` passed and the page showed
Archived 100%. In a stopped tablet's archive, it dropped 47 to 57 deltas, although four landed replicas had them. An earlier sortie's archive was never repaired.

Only the present archive was verified, an unreadable record made its reader skip the sortie, and only `run` and `simulate` read landed disks.

One reader now verifies a record against the [manifest](../decisions/manifest.md), rebuilds it, or lists it as missing. A running tablet verifies all its files in turn. `sortie` reads landed disks and other
tablets' directories, and asks before it goes on without something. `replay` fails on damage, and the status lists missing sorties and tiles.

An independent test of this fix found a regression: one flipped bit in a landed disk's schema ended `sortie` with a `UnicodeDecodeError`, which SQLite raises when its message quotes that text. Such a disk is now skipped with a
warning; `test_damaged_schema_on_a_landed_disk_does_not_stop_a_further_sortie` shows it.

Tests: `tests/missions/test_checkpoint_loss.py`, from `test_running_tablet_repairs_its_checkpoint_and_its_earlier_archive` on, and `test_further_sortie_asks_before_it_omits_deltas` in
`tests/compatibility/test_released_incident.py`.
