# A replica salvaged another mission's log if the owner's page was damaged

**Found by** an independent test of [the salvage](one-page-hid-the-whole-log.md), which had introduced it.

**How it showed.** A replica started from another mission's `node.sqlite` with that page zeroed. In two runs it applied 19 and 10 foreign deltas.
It was listed as in sync while it lacked deltas of its own mission, since both missions had used the same terms and indices.

**Cause.** Only one page named the mission, and an unreadable name counted as the replica's own.

**Fix.** A second record has the owner's name as its key, so the index's page holds that name too. It decides if the table's page is damaged.
With such a file, the same script found no foreign delta, and a replica's own file still kept its log. The tablet uses the same check.

**Twin.** One corrupt owner record let an otherwise intact foreign file pass. The second record is now read in its place.

**Cost.** One more row, which earlier readers ignore.

**What stays.** Damage to both pages, or a file without the second record, which a node adds at its start. Refusing those would cost a lone survivor its log.

**Tests.** Those of another mission in `tests/replication/test_page_damage.py` and `tests/nodes/tablet/test_storage.py`.
