# Freshness on the tablet

**Superseded** in its tile states by [observation times](observation-times.md).

## The problem

With floor 2 of `demo` partitioned, the Trust view showed 36 of 36 tiles as current at 64% true coverage.
A tile was current while its shard answered, and a shard has members on other floors. The floor's banner
came after 60 s: relays resent cached positions every 20 s, the tablet stamped them on arrival, and the
timeout was 45 s. A floor that was cut off from launch had no position to expire.

## Reports

A relay forwards each keep-alive once, with its age in seconds, so no clock is shared. Detection within
20 s leaves a timeout of 18 s, which must hold a keep-alive interval (6 s, was 8), a report interval
(5 s, was 20) and one lost report. `pollard`, seed 1, 230 s, simulated, one run each:

| Reports | Usable, s | Into the tablet, MB | On the air, MB | Age p99, s | Live scouts ever shown silent |
|---|---|---|---|---|---|
| Every 20 s, feed class | 150 | 1.95 | 41.3 | | |
| Every 5 s, feed class at the top priority | 150 | 2.04 | 41.9 | 14.8 | 11 |
| **Every 5 s, control class** | 150 | 2.08 | 41.6 | 12.8 | 5 |

The last two columns were read from the unfinished runs, after the launch. Those five scouts were silent
for at most 6 s, all between 59 and 77 s, in the crowd at the entrance or on the way up. Above about 500
drones, or on a slower radio, the interval and the timeout grow so that reports stay near 3% of the
tablet's radio. Merging reports along a collection tree would save their headers; it was not tried.

## From drones to regions

The tablet knows no assignment of drones to floors, only where each was last heard.

| Rule | Why |
|---|---|
| A floor is cut off when its scouts are silent, even if its relays answer | In a dropout, the relays stay in contact and receive nothing |
| A drone that fell silent long before the floor's last scout left does not count | One wreck would otherwise flag every finished floor |
| A tile is cut off if its nearest scout is silent, until another scout reaches that position | A fixed radius covers too little of a floor with many silent scouts, and a growing one covers a whole floor for one wreck |
| A floor that was never heard is cut off once a drone falls silent next to it, or some were never heard and no new one has appeared for a timeout | Until then it cannot be told from a floor that the swarm has yet to reach |

The last rule first counted from launch, and flagged all of `pollard` from 19 s until its first relay landed
at 35 s. It now starts with the first drone heard. So a floor partitioned at 1 s shows "No contact"
throughout, but "Cut off" only after 36 to 41 s: without a fault, its first report would come at 16 to 20 s.

## The first keep-alive

With the self-organizing mesh, that delay fell to 26 s. But a browser test sometimes found a scout still
silent 10 s after its outage. Tracing showed that scouts chose a gateway within about 2 s, and that it heard
their position only 5 s later. The first position was queued before the handshake, and a link discards
queued positions when its session starts. A scout now opens the link first and reports once it is established.

| | Before | After |
|---|---|---|
| The last scout is heard after a 30 s outage | 7 to 12 s; over 10 s in 5 of 10 seeds | 2 to 8 s in 8 seeds, three of those five among them |
| All 24 drones of `demo` are heard, seed 1 | 13 s | 8 s |

## Ages

A paused node stops sending its time to the server, which then extrapolates at the measured speed. A
crashed node takes the server with it, so the page does the same from the `speed` in its last status.

## Exploring swarms

The rules above were made on planned flights, where a scout stays on its floor.

| Symptom | Cause | Change |
|---|---|---|
| A partitioned floor lost its warning for 20 s, and its age then restarted | See below | A floor's silence is stored until a confirmed contact |
| 4 of 24 drones in contact, with 19 scouts running | A scout that becomes a relay sent no keep-alive, and forwarded none of its attached scouts' | It runs the same reporter as a replica. With four replicas destroyed and a scout relaying, all 20 survivors were in contact on two seeds |
| "Cut off" for 5 s in one of ten fault-free missions | Two shards took 26 and 28 s to answer, against a timeout of 25 s that had been chosen for polls every 10 s, not 14 | Tiles are stale after 25 s, and cut off after 35 s. Ten new seeds had no warning |
| Tiles near a lost scout stayed stale while others wrote them | Only a scout within 5 m of the wreck cleared them | A version that arrives a timeout after the silence clears its tile. A finer view of an old version does not |
| Tiles were current with one replica left | Its shards answer, and can save nothing | No tile is current with fewer than two replicas in contact |
| Spent scouts were "In contact", and a mark was green at once | The tablet knew neither batteries nor visits | One byte in each keep-alive holds the flight time and a flying flag. A mark is green once a flying scout has reported from it |

The lost warning took three guesses.

1. A scout that loses contact flies out and is heard on the floor below, which leaves no silent drone on the floor.
   So the tablet now stores the silence. That was necessary, but not the cause.
2. Heights are rounded up, so a scout just under a slab proves contact above it. A flying drone at a floor's level now
   counts for the floor below. With both changes, one of four partitions still lost its warning for 17 s, and another was never flagged.
3. The statuses of those runs showed scouts "heard" a metre above the slab in the middle of the partition. The
   keep-alive had waited in the scout's link, and was stamped when the scout delivered it from the floor below.

A sampling time in the keep-alive would be exact, but needs a shared clock or an offset for each drone. The tablet
instead takes a position as contact with a floor only if a relay on that floor forwards it, or if it is the second of two
timely positions there. A late position followed by one on another floor is itself evidence of a cut. In six
partitions the floor was then flagged after 12 to 17 s and cleared 2 to 6 s after healing. One warning paused for 2 s
within the first 17 s, between the return of its last scout and the timeout of its relay.

Flagging an empty floor whenever a drone falls silent on the next one was considered and rejected: one wreck would then
flag every finished floor beside it. The stored silence has a cost too. If no drone returns to the floor after the
partition heals, the warning stays, since the tablet cannot know.

The tablet could have computed flight times from the launch order, with no byte on the air. But time on the ground is
free, so that would call a parked scout spent.

## Cut off from launch

`field-demo`, with one floor partitioned from 0 to 60 s:

| Seed | Floor | First frame there, s | "Cut off", s | Cleared after healing, s |
|---|---|---|---|---|
| 902 | 1 | 6 | 20 | 2 |
| 972 | 1 | 6 | 20 | 3 |
| 901 | 2 | 13 | 28 | 3 |
| 971 | 2 | 19 | 36 | 3 |

Floor 2 misses the target of 20 s from launch. Flagging every floor that is unheard at 20 s was rejected: with no fault
in force, floor 2 was first heard at 26 s on seeds 921 and 923, so that rule raises false alarms. Until the warning, the
floor shows "No contact".

On seed 901, up to 12 tiles of that floor were current from 18 to 26 s, while its drones were unheard. A tile is now stale
until a drone has been heard on its floor, also on a floor that is only ever mapped from another.

## The resulting states

| State | View held | Condition |
|---|---|---|
| Current | Yes | Floor heard, not cut off, no newer version announced, two replicas in contact |
| Stale | Yes | Otherwise |
| Unavailable | No | Cut off, or a version is announced |
| Not mapped yet | No | Its [shard](../../../docs/replication.md) has nothing |
| No report yet | No | Its shard or floor was never heard. The floor shows "No contact" |

A tile is cut off while its shard or its floor's scouts are silent, or its nearest scout is and no other has been there
since. A drone is silent after 18 s; later with several hundred drones or a slower radio. A floor whose drones all fell
silent stays cut off until one is heard there. One that was never heard is cut off once drones are missing: until then,
they may still be on their way.

## After the changes for congestion

`field-demo`, seeds 1001 to 1024. Twelve missions without faults had no cut-off floor and no silent drone.

| Partition | Seed | First frame there, s | "Cut off" after, s | Cleared after healing, s |
|---|---|---|---|---|
| Floor 1 from launch | 1013 | 6 | 19 | 3 |
| Floor 2 from launch | 1011, 1012 | 22, 24 | 40, 41 | 2, 2 |
| Floor 1 later | 1022, 1024 | | 18, 18 | 10, 5 |
| Floor 2 later | 1021, 1023 | | 16, 17 | Not by the end, 20 s later |

On seeds 1011 and 1012 the tablet's views and statuses are identical with and without the partition until 22 and 24 s. No
rule can therefore say "Cut off" at 20 s without a false alarm. The page says what is known after 18 s: no contact since the
launch, not reached yet or cut off.

On seeds 1021 and 1023 every drone had left the floor in search of contact, so nothing could show that it had healed. The
tablet now sends one scout to such a floor, and seeds 1021, 1025 and 1026 cleared after 31, 17 and 11 s.
On a later commit, seed 1023 had a relay at
the floor's level that stayed in contact, and the warning ended after 35 s of the partition, when the scouts had left.
That run also announced two false changes, of 2 m² for 9 s and of 4 m² for 33 s, with no scout lost or corrected. The other
18 runs announced none. The cause was not found.
