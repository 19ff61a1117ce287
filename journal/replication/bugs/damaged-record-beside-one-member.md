# With two members, one damaged shard record stopped the shard for good

An independent test of consensus and storage destroyed one of three replicas. A minute later it crashed the other two, and flipped a
bit in the `shards` record of the one that had one uncommitted entry more. Both logs were complete and all voters answered, yet no
leader was elected, and `tilemesh recover` said that the shard could heal.

## Cause

The damaged member had a new copy id, so it could not stand. The intact one could not win, since the other's log was longer, and its
own disk might be the old one.

## Fix

Of two in-sync members, one that has lost state but has entries may stand. It needs the vote of the intact one, and a log at least
as recent. That is the rule which `recover` already assumed. It costs no message.

We rejected electing the intact member over the longer log: a member that never stored its configuration also has a new copy id,
and `test_election_after_rollback.py` shows that its entries can be acknowledged ones.

## Test

`test_two_members_elect_a_leader_although_one_has_lost_its_shard_record` failed before for the longer log.
