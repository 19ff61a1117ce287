# One corrupt log record made a replica delete all later ones

An independent test of storage flipped one bit in a different early entry on each of three running replicas, 40 s apart, and then
restarted their host. Every entry still had two intact copies. The logs were cut to 2, 3 and 4 entries, and over 200 acknowledged
deltas were gone.

## Cause

A starting replica truncated its log at the first corrupt entry, and deleted its tiles, before it had asked anyone. A running
replica never read its old records, so damage could pile up for a whole mission.

## Fix

- The entries after a corrupt one stay on the disk. The replica asks its peers for the gap, naming the intact entry that follows
  it. By log matching, any log with that entry has the right ones before it, so no leader is needed. Once no gap is left, the
  service restarts with its complete log.
- Meanwhile it votes as a new copy with the short log, exactly as before, and stores no entry. The new copy id stays in memory. So
  the repaired replica is the old copy again, which has forgotten nothing, and three such replicas can elect a leader.
- It gives the later entries up only if a leader lacks them, or if the operator's recovery makes it the leader. Applied ones are
  then archived.
- `Scrubber` verifies up to 32 kB of records each second, and starts a pass at most every 20 s.

| Option | Verdict |
|---|---|
| Only the scrubber | Narrows the window, but not for a host that is switched off |
| Stay silent until repaired | A lone survivor could not be recovered, and a voter would block elections without a timeout |
| Truncate after a timeout | Hosts that start a minute apart would each truncate alone |
| Fill the first gap first | Two logs with interleaved gaps wait for each other, since each lacks the other's following entry |

## Cost and limits

A repair restarts all shards of its replica twice. The scrubber is charged at most about 64,000 operations a second.
Simulations of `field-demo` on seeds 7301 to 7303 were usable after 60, 65 and 70 s before the change, and after 60, 60 and 65 s
with it. They sent 7.4, 6.6 and 6.9 MB before, and 7.9, 6.6 and 6.7 MB with it. All six audits were clean.

A corrupt last entry has no successor to identify it. It is dropped, and the replica catches up as a new copy. A lone survivor with
a gap cannot be repaired, but its recovery [restores the later deltas](lone-log-lost-deltas-behind-a-gap.md). A pass over a log of 10 MB takes over five minutes.

Test: `tests/replication/storage/test_log_gaps.py`. Its test of overlapping damage under load also passed on 150 seeds.
