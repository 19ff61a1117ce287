# A power cut during the salvage of a damaged database lost its whole log

**Found by** an independent test of storage, which killed a replica as soon as its `.damaged` file appeared.

**How it showed.** The other two replicas had lost their disks. After the recovery, 40 of 40 acknowledged deltas were gone, with damage to the
first page and to that of `tiles`. Without the kill, none was. In that control, the window lasted 63 ms.

**Cause.** The file is renamed before its records are committed to the new database, and only that process remembered it.

**Fix.** A replica whose database has neither an owner nor a shard salvages the quarantined file with the highest number. The salvage commits
the owner with the records, so it happens once. The same script then lost none, for three damaged pages.

**Cost.** A replica whose `node.sqlite` alone is deleted starts from that file's log, as a new copy with lost state.

**What stays, by reading.** The tablet has such a window for its stored views, which it then needs from the swarm.

**A twin.** A cut between the renames of a database and its WAL lost the commits that only the WAL held. The WAL now gets its new name as a hard link first, which FAT cannot do.
`tests/runtime/files/test_quarantine.py` failed before; it was not shown on real processes.

**Tests.** `test_salvage_is_repeated_after_a_power_cut` and `test_completed_salvage_is_not_repeated` in `tests/replication/test_page_damage.py`.
