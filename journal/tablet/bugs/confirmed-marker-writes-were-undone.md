# A spare or resumed tablet confirmed marker writes, and undid them when the copies returned

**Found by** two independent tests on real processes: of a record of clients' requests, and of the operator's tools.

**How it showed.** A spare with an old disk, a slow clock and a late link answered 204 to an edit and a deletion, which the earlier
records then replaced. With an empty disk, it confirmed the deletion of a marker that returned. And a host that had hung, was replaced
and later resumed served lower versions, omitted a hazard without a warning, and lost an edit in the same way.

**Cause.** Revisions are ordered by the mission time of a boot, which a slow clock gets wrong. And only a pause in the first 5 s began a resync.

**Fix.**

- The file lists each edit and deletion until it has its copies. If another disk's record supersedes one that was made during a resync, it is
  written again above that record. Any other edit may be the earlier one, so it stays as a second marker.
- A boot forgets the entries of that second kind, since a restored backup would otherwise repeat an edit that was long superseded.
- During a resync, every unknown id gets 503.
- Each pause of over 5 s begins a resync. The server answers sooner than the node can see the skip, so it also refuses for 3 s after a
  `SIGCONT` or a suspend of its system. The first version missed that signal, which the supervisor blocks for its children.

The first two points have since given way to [a history in each record](concurrent-marker-edits.md).

**Options.** Versions from each write's time still trust the clock. A watchdog thread in the server would also see a paused virtual
machine, but takes a busy machine for a pause.

**Cost.** After such a pause, programs wait as after a restart, and marker numbers jump. An early pause therefore counts as a restart by design.

**What remains.** A replaced host that was only cut off, or whose virtual machine was paused, can serve its old map until it has contact. Its edits are kept.
The suspend of a system was not tested.

**Tests.** `tests/viewer/test_concurrent_disks.py`, and `test_long_pause_begins_a_resync_since_another_host_may_have_served` in `tests/viewer/restart/test_resync.py`.

## The id of a retry

A record of clients' requests showed that a `POST` that is repeated on a wiped tablet gets an id that vanishes when the first record
returns. Its `DELETE` then got 204 and deleted nothing. The merge now keeps both ids as aliases of the key, on this disk
(`test_both_ids_of_a_retried_marker_reach_it`).
