# Saved markers were lost with the tablet's disk

**Found by** a reading of the manual, which listed it as a limit.

**How it showed.** After a wipe or a rollback of the tablet, the map came back and the victims did not.

**Cause.** Markers had one copy, in `annotations.sqlite`. Nothing sent them over the radio.

## Options

| Option | Result |
|---|---|
| Log them in a shard, like deltas | Not built. It inherits repair, but a stalled shard would take no marker, a recovery could drop one, and replay and audit would need a second kind of entry |
| Keep copies in the browsers | Not built. No browser need be open, and programs would have none |
| A set of records on three replicas, which a new tablet asks for | Not built. The tablet cannot tell a rollback from a crash, so every start would query every replica, in missions without markers too |
| The same set, which its holders announce | Chosen. No markers cost no traffic, and a wipe, a rollback and damage all look alike: the digests differ |

**Fix.** A record is a marker or its tombstone, under a key from its idempotency key. The higher version wins, so no order and no
quorum is needed. The tablet chooses three reachable replicas, on other hosts and floors where it can, and adds another when one
makes no progress for 20 s. A holder answers only after its sync, and repeats its digest every 5 s. On a digest that it does not
expect, the tablet reads that holder's records. `status` lists the markers that no replica has confirmed in the last 20 s, and
a replica on the tablet's own host does not count if there is another host.

An independent test of this fix found two gaps, both now in `tests/runtime/hosts/test_disk_and_clock_faults.py`. A wiped holder announced
nothing and was never asked, so three replacements 35 s apart lost a victim; the tablet now asks a holder that is silent for 10 s. And a
wiped tablet confirmed the deletion of a marker that then returned; an unknown id from before the restart now gets 503. At first
a deleted marker's id got that too, which a second test found.

**Cost.** Three small messages every 5 s once a marker exists. Each write to a replica rereads its records for the digest, which
is charged to its chip. The replica database has a new table, and annotations have format 4.

**What remains.** A marker that is saved out of reach and then wiped had no copy, which the page showed. An edit to a rolled-back
marker, before its newer record has returned, wins as the later edit.

**Test.** `tests/viewer/markers/test_copies.py`: a wipe and a rollback with edits and deletions, holders lost one by one, an outage, and
the live server. It needs the new classes, so it could not run before the fix. With the tablet's requests switched off, it fails.
