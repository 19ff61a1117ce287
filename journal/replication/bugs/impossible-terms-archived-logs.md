# An impossible previous term made its recipient archive the log

An independent test of consensus and storage used a mock peer with the mission key to send each member one heartbeat whose
`previous_term` was 2**31. All three archived the shard's log, and 52 of 197 acknowledged deltas were in no log. No sound node sends this.

## Cause

The checks of peer messages covered the terms of entries and configurations, but not that field. The log took it for a leader that
contradicts a committed entry.

## Fix

The previous term, the entries' terms and the message's term must not fall, and only index 0 has term 0. The terms in a seal, a
vote's log end and a vote request's configuration must not exceed the message's own. Other messages are dropped and counted. A
possible but false value from a holder of the key remains undetectable.

## Test

Eight new cases of `test_impossible_peer_message_is_counted_and_dropped` failed before; four of them had made the log diverge.
