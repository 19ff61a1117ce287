# Many senders into one radio

## Problem

Fifty scouts write to one replica, which must also replicate, feed the tablet and answer elections.
Loss says nothing about congestion, since 30 to 50% of frames are lost anyway. A node's own frame
waits behind up to 8 received ones, so an overloaded receiver sends only about 15 frames a second,
acknowledgements included.

## Options

Loss-based windows would never open, and the receive queue of 68 ms is too short a signal for
delay-based ones, next to scouts that compute for 200 ms. Receiver-issued grants leave a waiting
sender unable to tell a lost grant from a late one. None of these was built.

The receiver instead advertises a rate. Gaps in each sender's transmission counter tell it the load
that was offered, whatever became of the frames. It steers that load to what its own sending leaves.

## Steps

The `hotspot` case of `benchmarks/mesh_throughput.py`, in which all 50 scouts start at once. Each row
adds to the one above; one seed, and three for the last.

| Step | Goodput, B/s | Control p99 | False link failures |
|---|---|---|---|
| A multiplicative controller with a fixed gain | 11,300 | 6.0 s | 207 |
| Gain in proportion to the rate, slow start for scouts, bodies in flight limited by the rate, and data between control frames | 16,850 | 0.78 s | 25 |
| No probe before the next paced frame; faster decrease | 17,090 | 0.98 s | 30 |
| Acknowledgements and hellos to up to 13 scouts in one transmission | 17,420 | 0.97 s | 0 |
| Final code, with the changes in [the link layer](mesh-link-layer.md) | 18,560 | 0.78 s | 0.3 |

The first controller oscillated with a period of about 6 s. A sender at 1% of the radio sends one
frame a second and learns its rate no faster, while the controller acted four times a second. In
each overload the scouts' probes and hellos then filled the radio, links failed, and the scouts came
back through a neighbouring replica with a station's larger share.

The wrong guess was that air time is the scarce resource. At an overloaded receiver it is turns to
send, which is why bundling ended the false failures while hardly changing the goodput.

## Backpressure

On the six-hop `chain`, whose limit is about 9,950 B/s:

| Bytes per neighbour and class before blocking | Goodput |
|---|---|
| 3,000 | 7,720 |
| 3,000, repeating the notice that unblocks | 8,000 |
| 6,000 | 8,530 |
| 6,000, repeating the notice | 8,720 |
| 10,000 | 8,930 |

Larger quotas cost fairness: 6,000 lowered Jain's index in `mission` from 0.96 to 0.88. The quota is
4,500, with the repeated notice.

## Open

At 50% loss the hotspot's control p99 is 2.0 s, and about 8 scout links fail falsely in 70 s. Those
scouts reroute or reconnect by themselves.

## A crowd at the entrance

In `pollard-1000`, about 300 scouts are in range of the first replicas when they land. Those replicas
then sent almost nothing for 100 s: the feed stood at 1% coverage at 170 s, and four live replicas
were replaced. A link was evicted only when another was created, and only if it was idle. During the
rush none was idle, so the table grew to 189 links, which used the whole 400 kB of the mesh. From
then on new hellos were refused before any eviction, and the replica's own messages for lack of
memory, replication included.

A replica now evicts first, and refuses a scout's hello at the link limit. With 300 scouts and three
replicas in the test bed:

| Link limit | Scouts served after 40 s | Own replication messages refused |
|---|---|---|
| 128, not enforced | 143 | 286 |
| 128 | 268 | 0 |
| 96 | 300 | 0 |
| 64 | 300 | 0 |

At 128 the links alone kept the mesh above its backpressure threshold. The limit is 80, which leaves
room for 50 hotspot scouts and the neighbouring stations.
