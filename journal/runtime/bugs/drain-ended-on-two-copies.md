# A run counted as drained while a shard had two copies and spare replicas

The fault search found it, with the independent checker's `three_copies`. All four replicas' disks were full for a while, until 47 s.
At 103 s the run ended as drained, and one shard still had two members.

## Cause

A leader drops a member that cannot store, and does not choose it for 45 s. The drain waited for the replacement of a lost member
that was still named, but took a configuration of two members for complete.

## Fix

The drain also waits for a third member while three replicas survive. A shorter timeout in the leader would only narrow the window.

## Cost

That run drains at 109 s, with three copies. A run in which no replica has room for a third copy now ends at its `drain_s`.

## Test

The case of two members in `test_drain_ends_when_clients_are_done_and_shards_agree`. It was written just after the fix, and fails
without it.
