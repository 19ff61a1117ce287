# One level of suspicion, and one place for timeouts

## The problem

A review counted eleven predicates that decide whether a peer is alive, and 23 files with their own timeouts. `Peers` held both the
evidence of life and the round trips, so nothing outside the consensus could use measured timeouts.

## The choice

`network/requests.py` has the round trips, timeouts and backoff, and `RetrySchedule` the attempts of one request.
`FailureDetector.get_suspicion` replaces `is_missing`, `is_down` and `is_gone` by one ordered level, with the same thresholds,
because the tests of failover times pin those from both sides.

Each kind of request has its own `RequestTimers`. A restoration's reply waits for a commit, and would otherwise lengthen the time to
detect that peer's death.

## What was left apart

- Votes are no samples. I tried that, and it changed how a leader with slow copies behaves: votes travel in the `CONTROL` class, so they
  say little about the round trip of an append.
- "Asked and silent for 1.5 s" is no level. As one, it would make every shard that shares the peer probe it, just when the radio is full.
  It only shortens the retries of the shard that asked.
- `is_unresponsive` belongs to one request: a replica whose frames arrive can still leave a shard unanswered.
- A scout's writes keep their own formula around the same estimator. It sets the offered load, so it should change with admission control.
- A phi accrual detector was not tried. Beacon intervals vary with the neighbour count and the channel's turn, so the distribution
  that it learns would differ from link to link for reasons other than loss.
