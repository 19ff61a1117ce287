# `field-1000` as 1,001 processes

## On one host

`python benchmarks/simulation_speed.py field-1000 DIR --workers 0 --until 260`, at d32035ac on an idle virtual machine with 32 AMD EPYC cores, in one run:

| Mission time, s | 41 | 82 | 123 | 164 | 205 | 246 |
|---|---|---|---|---|---|---|
| Speed in the 20 s before | 0.98 | 1.00 | 0.99 | 0.82 | 0.68 | 0.57 |

The mean speed was 0.77, on 21 processor seconds per mission second and 22 GB. At about 220 s, 40% of the processor time was idle, and the supervisor was the limit.
Of its samples, 41% were in the `sendto` that wakes a node, 18% waited for reports, and 12% ran the air.

## The question for several hosts

One host cannot show whether 1,001 processes hold real time, or whether the mission survives the loss of a host. Each host has its own supervisor, so waking
the nodes is divided among them, but one host runs the whole air. The peak needs about 35 busy cores, so the smallest cluster with some slack is eight hosts of
eight cores.

## First answer: no, the hosts wait for each other

Eight virtual machines with eight AMD EPYC cores each, 2 ms apart, flew seed 3201 of d32035ac at speed 1 for 440 s. Their processors differ by up to 1.7 times, and up to 13% of a host's time was stolen.
One lost its power at 165 s, and had restarted its nodes at 225 s. The mission went on, and the host rejoined.

Nodes stalled for 33% of the time on the air's host, and for 53 to 75% on the others, although 50 to 75% of the processor time was idle. At about 240 s:

| Supervisor's samples | Air's host | Another host |
|---|---|---|
| Waiting for the air, or for other hosts' requests | 18% | 58% |
| Waiting for its own nodes | 12% | 21% |
| The air's kernel | 28% | |
| Waking nodes | 10% | 8% |
| Reading memory use | 4% | 4% |

Every interval of 20 ms waited for the slowest of 1,001 nodes. That run could also [not be audited](../bugs/power-cut-emptied-telemetry.md).

| Change | Its own gain |
|---|---|
| The air finds its next event in a tournament tree, not by a scan | 9.4 to 5.6 ms per interval, for 1,001 radios and 650 frames, with identical events. At 241 radios, 1.0 to 0.9 ms |
| Skip the shadowing draw of links that are certainly out of range | 5.6 to between 4.2 and 4.7 ms. Dropped, since it needs a second copy of the distance formula |
| A host waits for a slow node only until it lags by 0.25 s | Not measured alone |
| One reading of memory use in each half second, not three | Not measured alone |

A node that is left behind counts as stalled for the delay of its commands or of its next call. A long call is usually free by that measure: a frame that takes 10 ms of
a core is charged about 120 ms of the drone's chip, in which the node could do nothing anyway. `run` on one host still waits for every node.

## The second question

Do the same eight hosts hold real time with these changes, and is the run's audit clean after one host's power loss?

## Second answer: it survives, but does not hold real time

Seed 3201 of 65a4e535 flew for 400 s on eight new hosts. One lost its power at about 200 s, and was started again at once.

- **The audit was clean:** 28,523 acknowledged deltas, none lost, and no violation. The power cut caused no false outage.
- **Nodes stalled for 44% of the time on the air's host, and for 38 to 54% on the others,** with 32 to 46% of the processor time in use. The changes above have therefore shown no gain
  as a whole. The swarm also did more than in the first run, since its flight had become faster, and the hosts were others.
- So the run is invalid as a measurement, and its map had 30% of what the scouts saw. 26 drones hit the building, against 3 in the first run. Probably a drone that skips time flies on
  without frames, which shared passages make worse; that is not traced. The simulator's `field` has no such collisions.

I did not profile this run. By the first profile, the air's host is serial: it wakes its own 126 nodes, decodes seven requests, runs the air and encodes seven replies, while all others wait.
Untried: a host that runs only the air; one interval of pipelining between hosts; an air that is split by channel. Until then, one host with 32 cores is the better way to run it, since it slows down instead of skipping time.
