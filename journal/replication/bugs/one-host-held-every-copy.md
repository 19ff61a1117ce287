# One host came to hold every copy of a shard, or half of its voters

The manual named it as a limit. An independent test of the operator's tools showed that it needs no earlier fault: with 12 replicas
on three hosts, one host held all members of a shard within 60 s of the launch. Replacing that host lost 31 of 728 acknowledged
deltas, and `plan` had given no warning. Separately, a host with the tablet and one of three replicas held two of four voters.

## Cause

Only `plan` knew the hosts, and it separated only the first members. Leaders then chose members and witnesses by position.

## Fix

The mission plan names each node's host (plan format 4).

- **Copies.** Where replicas run on several hosts, no configuration allows commits with all in-sync members on one. The log stays
  sealed instead, with no timeout. This rule is in the reconfiguration, so it holds through every move and repair. Only the
  operator's recovery lifts it, until a replica of another host is found.
- **Placement.** The placer and the first configuration prefer members on three hosts, and at most three voters per host.
- **Voters.** Witnesses of a host that would hold half of the voters become [reserves](outage-shrank-the-voters.md), if that leaves
  no such host. The tablet's host gets the fewest replicas.
- `plan` warns of a single host, and of a host whose failure stops writes. It now counts the tablet.

## Options

| Option | Result |
|---|---|
| A cost in the placer alone | Rejected: when a host is down, the best remaining replicas may share one, and a move passes through mixed sets of members |
| Wait 45 s for a second host, as for floors | Rejected: it only postpones the loss |
| Require three hosts | Rejected: one failed host of three would stop all writes |
| Require two, and prefer three | Chosen |

## Cost and limits

With two hosts, no shard takes writes while either is down. Before, some did, on one disk. With three replicas on three hosts, the
tablet no longer votes, so a restart during the repair of a lost host can need the operator's recovery.

The launch counts as a restart, so the first election needs more than a bare majority, and omitting a voter would not help it. With
three or four replicas on three hosts, one host is therefore needed until that election. `plan` says so, and a test expects the failure.

## Tests

In a rerun of the first case on real processes, no shard had all members on one host, and 0 of 507 acknowledged deltas were lost.

`tests/replication/sharding/test_hosts.py` checks the hosts of the copies at each acknowledgement, while each host in turn is made the nearest
and then lost, and under the consensus search's random faults. 16 of its first 44 cases failed before the fix; two of those are the
launch limit above.
