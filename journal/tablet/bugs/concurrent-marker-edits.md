# With two tablets, an earlier edit erased a later one, and two markers shared a number

**Found by** an independent test of a record of clients' requests, on real processes.

**How it showed.** In four ways, each with a replaced tablet that was switched on again or rejoined:

1. "Nobody found" on the tablet that booted last erased "Three trapped", which a spare had saved and copied 5 s later.
2. After one restart, a tablet dropped its own confirmed edit for a spare's earlier one.
3. A first attempt whose reply was lost replaced its confirmed retry on the spare.
4. Both tablets issued number 983. After the merge, `DELETE /markers/983` removed a hazard instead of the victim.

**Cause.** Revisions order boots, not edits. Two earlier fixes guessed from flags on one disk which loser was worth keeping, and each
guess had a case that lost text. And the next id followed the highest known one, so a tablet continued in the other's range.

**Fix.** Each edit and tombstone carries a version vector, with one entry for each process that has edited the marker. A superseded
record that the winner includes is dropped. Any other becomes a second marker, under a key that every disk derives alike. `collect` uses the same
merge. A tablet keeps the losing records that it reads from replicas, and reads a silent replica before it writes there. A disk issues ids from its own range.

The same tester then showed that a tablet with a full disk overwrote a losing record on the replicas while it was only in memory. No record is now sent until the losing ones
that were read for its key are merged on disk.

**Options.** The time of each write would compare two hosts' clocks. One record for each writer needs no read before a write, but
multiplies the records on replicas. Keeping every loser would repeat each edit after a restored backup.

**Cost.** An edit's record grows by about 20 bytes, and 10 for each further boot that edits it. A marker's first copy takes one more round trip. An edit or deletion on
a rolled-back tablet no longer replaces an edit that it has not seen: that returns under a new number.

**Tests.** `tests/viewer/test_concurrent_disks.py`, whose random merges of three disks also passed on 300 seeds, and
`test_write_that_only_replicas_hold_survives_a_concurrent_one`. The tester's four cases failed before.

## What remains

A tablet that was only cut off serves its older map and lacks a spare's markers until it has contact. It cannot tell this from an outage
without a spare, where a refusal would take routes away from the rescuers who hold the only tablet. The page does show the outage.
`test_cut_off_tablet_says_that_a_spare_may_have_added_markers` is an expected failure.

[The registers](../decisions/operator-registers.md) have since replaced this mechanism.
