# Between sorties, one tablet's disk was the only copy, and nothing said so

An independent test wiped the only tablet between two sorties, and lost every delta and marker. A second one shortened that tablet's archive: `sortie` dropped 57 of 70 deltas without a word, and the page showed Archived 100%.

No protocol keeps a second copy once the radios have stopped, the drones have stayed inside, and one tablet is left: no other device exists. Refusing to acknowledge with one tablet would keep nothing more.
What can be done:

- `plan` warns of a single tablet with a radio time. When the radios stop, the page says that this disk may have the only copy, unless another tablet was in contact.
- `sortie` reads the deltas and markers on landed disks, and its output directory has a copy of all archives.
- `sortie` asks about any log that is not final, and the status lists its sortie for good. My first version excused a single tablet, since it has confirmed every acknowledged delta. That holds only if its disk has kept them.

Tests: `test_shortened_archive_of_the_only_tablet_is_named` in `tests/missions/test_checkpoint_loss.py`, and `tests/viewer/page/test_archive.py`.
`test_acknowledged_deltas_outlast_the_only_tablets_disk_between_sorties` shows what remains as an expected failure.
