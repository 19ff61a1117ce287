# The archive's new queue stalled single shards

Both faults came with [the primary tablets](../decisions/archive-transport.md), and were in no release.

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| The author, in a flight of `incident` | Four shards had at most 3 entries archived after 420 s | After a lost segment, a shard ranked by its last request, and so behind every shard that had not caught up | It keeps its rank while its leader is in contact |
| An independent test of a late tablet | It took one segment of a shard without a leader, and no more until the radios stopped | Only a leader's status started the delay after which a tablet asks its peer | A reply that shows a longer log starts it too |

**Tests.** `tests/nodes/tablet/test_archive_order.py`.

**Still open,** and older: while the radios are on, a late tablet does not copy a shard whose replicas are all destroyed from a tablet that has it.
