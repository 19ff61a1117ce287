# One damaged page held more log entries than parity could rebuild

**Found by** an independent test on separate processes: one zeroed page on a lone survivor cost 81 of 131 acknowledged deltas.

**Cause.** The entries of a [stripe](one-corrupt-entry-cost-a-tiles-later-deltas.md) were 16 apart. Real deltas averaged about 100 bytes, so a page held
up to 43, mostly of one busy shard. The test had padded its deltas to 300 bytes.

**Fix.** They are 96 apart. The smallest delta that we saw has a record of 37 bytes, of which a page holds about 90. The same script then lost none.

**Cost.** A log of up to 96 entries is stored twice. In a simulated `field-demo` with seed 9101, parity added 68% to the bytes of the logs
instead of 36%, the replicas' files had 22.8 MB, and the map was again usable after 55 s.

That stalled the repair of a well-filled disk in `test_disk_repair.py`: the leader priced the missing entries at its log's average, although
the first ones had already paid for the parity. `estimate_missing_bytes` now counts the records that they add.

**What stays.** Damage to several pages, or to a page with over 96 entries, most of them without a delta.

**Tests.** `test_recovery_of_a_lone_log_keeps_the_deltas_of_a_zeroed_page` in `tests/replication/test_log_parity.py`.
