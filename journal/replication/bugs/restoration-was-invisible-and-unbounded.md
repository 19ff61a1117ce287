# Restoration was invisible to the drain, and unbounded in memory

A stress test that approved every offered recovery during a partition found both.

## A run drained without the other side's deltas

The drain waited until the tablet had each acknowledged version or a higher one. Every version of a later epoch is higher than all of
the earlier epoch, so the new side's first view satisfied it. The run ended a minute before the partition did, and the audit then
reported over 100 deltas "on no replica", which were in superseded logs.

Waiting for each acknowledged delta to have an outcome in the last epoch would have needed the driver to read databases, and would never
end for a delta that is really lost. Counting the deltas of each tile has the second fault too. The drain now asks three things of the
surviving replicas' telemetry: all that hold entries of a shard are in the same epoch, no restorer has work, and the tablet has received
the leaders' versions of recovered shards. The third is needed because no scout is told the version of a restored delta.

## All shards restored at once

Each replay holds a tile's state and its last differences, about 45 kB. A replica with eight superseded logs passed a limit of 760 kB and
was stopped. Others filled their memory, dropped the requests that would have freed it, and never finished.

A replica now restores one shard at a time. A plain lock would let a shard without a leader block all others for good. So a shard queues
only after its leader has answered a first request, which also marks its tiles as stale, and it gives up the head of the queue after four
unanswered attempts. It starts again from nothing, which the outcome records make harmless.

I expected to raise the minimum memory by one replay. It was not needed: with eight replicas at the minimum of 737 kB, the fullest used
694 kB, since the caches shrink to make room.

## The audit took an inherited delta for a wrong version

A recovery search then failed the audit with no fault in the product. The survivor held a delta as an uncommitted entry, which its recovery
committed as the eighth. The other side had appended the same delta again, and acknowledged it as the ninth. The audit allowed a new
version only for a restored delta. It now also allows one if a superseded log has that delta at the acknowledged version, and the current
log applies it.
