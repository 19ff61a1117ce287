# A repair that does not grow with the log

## The problem

A repair copied the whole log after a wait of 70 s, and took up to 191 s. The goal was 30 s for any log.
The plan was to send a snapshot first and the log later.

## A snapshot is usually larger than the log

A new member must merge bit-exactly, so it needs exact states, not views. It also needs each tile's last
16 versions, on which later deltas may be based. `benchmarks/snapshot_size.py`, in kB per shard, deflated:

| Run | Deltas | Log | States | Recent versions |
|---|---|---|---|---|
| `pollard` at 175 s, four shards | 295 to 472 | 21 to 33 | 89 to 129 | 202 to 286 |
| `demo` with `send_redundant` at 600 s, three shards | 3,557 to 4,222 | 247 to 335 | 85 to 95 | 50 to 62 |

A delta is entropy-coded against its base, and a state holds every weight. For `pollard` the snapshot is 12
to 14 times the log, and would take 21 to 30 s on an otherwise idle link at 14 kB/s, after the detection. With
repeated evidence it saves half. A member with only a snapshot could also not be the last survivor, since replay needs
the log. I did not build it.

## A standby

One witness receives all but the last 24 kB of the log, in full batches. A short log costs nothing, and a
long one costs a third follower's entry bytes and applies, with few replies. The repair then yields a
complete copy.

`demo` with `send_redundant`, a member of all five shards destroyed at 400 s, one run each. Seconds until
each shard had three members that had applied the log:

| Variant | Seconds |
|---|---|
| The next standby starts as soon as the first is promoted | 21, 17, 27, 47, 47 |
| **Chosen**: it starts 15 s after the repair | 19, 15, 21, 19, 21 |

In the first row, whole logs competed with the repairs for the same radios. About 12 s of each figure is detection.

## Not solved

After a double loss, the standby lets writes resume, but the third member needs the whole log. A second
standby would remove that at the cost of a fifth copy. A crash of more than about 12 s now causes a
replacement, where one of 60 s did not.

## The resulting repair rules

A replica probes another when a client or a commit is waiting, when a neighbour's beacons stop, or when
the mesh has no route to it. Congestion removes neither beacons nor routes. A route outlives its replica, so
a leader that sends a configuration also names the neighbours that it has lost, and the voters probe those.

Timeouts grow with each peer's measured round trip, and with the outages from which it has returned. Retries
back off, and a follower that loses entries gets a smaller window and smaller batches.

| A voter | Result |
|---|---|
| Is slow, but replies | Commits wait for it |
| Leads, and shows no sign of life for a few seconds | Another member is elected, which seals the log |
| Stays silent, or reports a full disk | It is replaced, a member under a seal. Without a spare replica, the voters become fewer |
| Shows signs of life, but does not reply or makes no progress for 30 to 45 s, or twice that on a busy radio | The same |

Writes resume on **three copies**. They go on with two only if no third replica is reachable, if the
third copy takes too long (12 s for a long log, otherwise 40 s), or if the swarm has just three replicas.

One witness is a **standby**: it receives and applies all but the end of the log, at a low priority.
A repair therefore copies at most 24 kB, and leaves a complete log for `tilemesh replay`. The next
standby, and the third member after a double loss, need the whole log, and wait for every second copy. A snapshot would usually be
[larger than the log](standby-repair.md).
