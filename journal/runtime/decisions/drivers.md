# One host for two drivers

## Problem

The limits must mean the same in the simulator and in 241 real processes. A process is never run
exactly on time, and a frame lasts 8.5 ms, so ordinary scheduling jitter could lose air time at a
sender, or deliver a burst that overruns a receiver's 8 frames.

## Decision

`NodeHost` holds every limit and reads no clock. It has two inputs, `advance(now)` and
`receive(...)`, and one output, the time of its next event. The simulator is a heap of those times;
the process driver is a `poll` on one socket. Range, link faults and loss are all decided at the
receiver, so a sender needs no knowledge of the link.

These ways of keeping time in a process were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| The node's time is the wall clock | `poll` has 1 ms granularity, so a saturated sender would lose about 6% of its radio on an idle host, and more on a busy one |
| Every event keeps its own time, however late | After a stall the sender emits a burst of old frames, which a receiver must drop or queue without bound. The tablet's timestamps would also be earlier than the truth |
| Processes wait for each other, as in a conservative parallel simulation | It adds a channel between the nodes, and a paused node stops all of them |
| **An event keeps its own time for up to five frames; the rest is a counted stall** | |

Each radio remembers its last 32 idle gaps, and a late frame is booked into the gaps that followed
its own time. Booked intervals never overlap, so lateness cannot create capacity.

"More than 8 frames behind" is read as the air time of 8 full frames. Counting frames would make a
receiver drop a dozen simultaneous 30-byte acknowledgements that it clears in 18 ms.

## Measurements

AMD EPYC, 32 cores, shared with other work (load average 18 to 46). One run each.

The first 200 s of `pollard`, seed 1, on the same code:

| | `simulate` | `run`, speed 1 |
|---|---|---|
| Frames sent | 922,945 | 968,634 |
| Frames dropped behind the budget | 1,684 | 1,758 |
| Deltas acknowledged | 16,611 | 16,805 |
| Highest rate of any node over 5 s | 250.0 kbit/s | 249.96 kbit/s |
| Stalled time, mean and worst node | | 0.007%, 0.5% |
| Host cost | 506 s on one core | 1,046 CPU-seconds, 5.2 cores |
| PSS of the nodes and their two parents | | 2.6 GB |

With the scorer and the viewer, `tilemesh run pollard --stop-when-usable` peaked at 3.6 GB PSS in
245 processes, sampled every 8 s. `demo` on two cores held speed 1 with 42 CPU-seconds for 100 s,
and 0.36 GB.

The runtime was 17% of the simulator's time on `pollard`, and the model 44%. The largest part of
the runtime's share was the peak-rate measurement, which called NumPy on short lists; it is now one
pass in Python, and its gain was not measured by itself.

### An overloaded host

The first 70 s of `pollard` with all 241 processes on two cores and no `--speed`:

| | Mean speed | Stalled | Frames dropped | Deltas acknowledged |
|---|---|---|---|---|
| Frames booked in order of arrival | 0.81 | 0.20% | 2,917 | 1,447 |
| **Frames of one wake-up booked in order of mission time** | 0.86 | 0.30% | 2,551 | 1,728 |
| `simulate` | | | 1,645 | 2,027 |

The guess that gap filling makes the order irrelevant was wrong: one sender's catch-up, booked
first, made the next sender's older frames look far behind. Sorting helps only within one wake-up.
So a host at the edge of its capacity still drops about 0.8% more of the 113,000 frames than the
simulator, and its results are pessimistic although the run is valid.

## The default speed

A calibration before launch cannot know the load, which grows while the drones launch. The speed
therefore follows the stalls: down by 15% or more when they reach half of the limit, up by 5% when
they stop. It lives in shared memory. Sending it as a message would fill the pipe of a paused node,
and then block the supervisor.

## Processes

The caller forks a supervisor, which forks the nodes. The caller scores the map and draws the
display, so forking restarted nodes from it would copy a changing heap, and a slow monitor would
delay faults. Kernels are loaded before the fork. A check after two simulated missions found no
kernel signature and no module that the warm-up had missed.

## Several hosts

Hosts share no control channel, so that any of them can lose power and restart with the same
command. The price is that `hottest_leader` is the planned leader there, and that the drain cannot
end early. `demo` on four loopback hosts, with one host's processes killed for about 13 s, gave a
usable map at 70 s and a clean audit. Greedy colouring separates all 48 shards of `pollard` on 3, 4,
5, 6, 8 and 12 hosts. It left one shard of `demo` with two replicas together on 4 hosts, which
`plan` reports.

## Bugs

- SQLite's heap was counted twice on replicas, by the driver and by the replication service.
- A database with a damaged header raised in the driver, before the replica could refill it.
- A fault scheduled after `duration_s + drain_s` hit no node, yet the run was valid, so shortening a
  scenario silently removed its crash. Only an early stop now excuses a fault that never began.
- On several hosts, a new history file was fsynced but its directory entry was not, so POSIX allowed
  a power cut to lose the whole file. Found by reading; no loss was observed.
- A frame that was in flight when its sender was paused left after the pause with its old mission
  time, so the receiver recorded it up to 43 ms before the pause had ended. It failed a test once.
- A SIGSTOP between the check for a pause and the read of the socket let all frames of the pause
  bypass the 64-frame buffer, in about one of 20 test runs. Reading the socket first still failed 2
  of 48 runs; it is now read before the check, and again after a pause.
- The flood test failed once on real processes with 831 frames against a limit of 830.9. It compared the
  count with the recorded end of the run, which is rounded to 1 ms; the gap was 0.47 ms. It now uses the
  time of the last frame, with which one extra frame fails.
- udp(7) lets `recv` report the network error of an earlier `sendto`. The node took such a
  `ConnectionRefusedError` for the supervisor's exit and ended silently, and the run stayed valid.
  Found by reading and reproduced with an injected error; the socket loop now skips it.
- `plan.json` had no format version, and `tilemesh collect` did not check that of a host's result.
- A `wipe` of the tablet ended 1 of 54 runs: a reader created SQLite's WAL file while the directory was
  being deleted. The directory is now renamed first.
