# A flipped bit in a plan or a launch record was read as a valid value

**Found by** a review of the files that a sortie depends on.

**How it showed.** A flip in a digit leaves valid JSON. A tablet then read another tile grid, mission key, launch or mission time, without an error. Only a later plan's manifest had a checksum.

**Fix.** Plans, launch records and `host_time.json` have a `checksum` of their other keys, which `read_json` verifies. A damaged plan or launch record is refused by name. A damaged
`host_time.json` counts as missing, as after a reboot. Files of earlier releases have no such key, and are read as before. A flip in the key's own name leaves the content intact. The manifest's separate check is deleted.

**Cost.** Such a file can no longer be edited by hand, unless its `checksum` is removed. The file is not repaired: a node with a damaged one does not start, and the others carry on.
`scenario.json` and the node configurations have no checksum.

The same review suspected that `replay` passes with a tablet's archive deleted. With a radio time it does not, since the tablet's status records the archive's size.

**Tests.** `tests/runtime/test_file_checksums.py` flips two bits of every byte. `test_replay_names_a_deleted_archive` in `tests/missions/test_checkpoint_loss.py`.
