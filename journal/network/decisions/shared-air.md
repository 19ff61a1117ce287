# One air for several hosts, and nodes on the hardware API

## Problem

Hosts used to exchange finished frames over UDP, so nothing could collide between them, and `plan`
refused the shared channel. With the transceiver, nodes meet the air only every 20 ms, which is longer
than a round trip on a local network.

## Decision

One host runs the whole air, and the others send it commands and positions over authenticated TCP.

| Option | Why not |
|---|---|
| Every host runs a copy of the air | All copies need the same commands in every interval, so each lost host needs an agreement |
| Each host runs its own nodes' transceivers | An acknowledgement follows its frame after 0.2 ms |
| A fixed server | Its loss would silence the swarm |

These were rejected on paper. The air holds nothing that a node cannot send again, so it needs no
replication: the reachable host with the lowest id starts an empty one, and queued frames count as unanswered.

## What testing found

`tests/runtime/hosts/test_shared_air.py` kills, pauses and cuts off the air's host and another one, and
`test_host_faults.py` checks the promises with real nodes.

- Only a drone's own host saw its collision. That host then drew other fault targets than the rest, so the
  run's record could name a node that no host had hit. Draws now ignore what only one host knows.
- A driver's `Tune` or 17th `Send` went unchecked into the compiled air, where it wrote outside an array
  in another host's process. `UdpRadio` now has the same `RadioPort` as any node.
- `select.select` fails for descriptors from 1,024 on, which a host of 500 nodes reaches.
- A host whose clock is behind got frames with a negative age.
- Hosts that cannot reach each other flew in separate airs without a word. They now say so.
- A driver for single frames named its channel only in its first unicast frame, so a replica that waited
  to be called listened on channel 0. It now announces each retune.

The first four and the last came from reading the code, and were not reproduced before their fixes.

Two wrong tests came first. One saturated the channel, and so measured starved broadcasts instead of the
rejoin. The other put the tablet and one of three replicas on the killed host. That is two of four voters,
so no acknowledgement could follow: **a swarm with three replicas needs four hosts to ride out the loss of one.**

## Reported poses

A real site has no true pose. A node on the hardware API logs its driver's poses ten times a second, and
the pose of each frame. Without the latter, the scorer would take the space that only this drone had seen for
invented free space.
