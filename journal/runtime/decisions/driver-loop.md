# One driver loop, and one medium access

## Problem

A review of the hardware boundary found three duplicates. The simulator and the hardware API each had a loop around a node, with different rules: only one checked
a node's radio commands, retried an unreadable disk, or counted frames. The measured medium access was simulator code, and plain radios got a second, slower one.
And importing `tilemesh.hardware` loaded 75 modules of `world` and Embree, which no import contract noticed.

## The loop

| Option | Outcome |
|---|---|
| The loop owns a `Radio` and calls it, in the simulator too | Rejected on paper: the simulator advances one air for all nodes between their intervals, so every node would need a coroutine |
| The driver calls `receive`, `advance` and `pop_commands`; the loop reads a `Sensor`, and its platform a `FlightController` | Chosen. The simulator's host and the hardware's boot are subclasses that add limits and checks of readings |
| Limits as a separate object | Not built: the check of memory runs after every call, and needs the loop's own state |

`field-demo`, seed 3, 60 s: every line of telemetry, history and flight logs is the same before and after.

What the hardware API gained: a node's commands are checked against its radio's limits, an unreadable disk is retried, telemetry has the peak memory and a plain radio's bytes,
and drones on the ground take off in turn. A flight command now reaches the driver after the node's call, not during it.

## The medium access

The kernels took the simulated air as an argument, but only one of their calls needed the world: the carrier sense asks whether a sender is in range.

| Option | Outcome |
|---|---|
| Keep the software transceiver as "only retries" | Rejected: it had its own headers, timeouts and acknowledgements, and no pacing |
| Delete plain radios | Rejected: released drivers use them, and UDP is one |
| Run the kernels on the host with carrier sense | Impossible: they turn around in 0.2 ms |
| Run them on the host as on radios with a budget each | Chosen. That mode has no carrier sense, measures its timeouts, and paces by `busy_until_s` |

The physical layer is a protocol, and `sense_carrier` is resolved at compile time from the class of its named tuple, so the simulator has no indirect call. The kernel cache's digest
now covers kernels that are attributes of an argument's class; otherwise an edit of the carrier sense would have left stale code in the cache. The host's copy compiles in 7 s, once.

The link header had never been serialized. It fits the two bytes that the simulator charges, with the kind in the id's spare bits. A plain radio also needs the sender's channel for
its answer, so the burst's remainder is sent in whole frames, not tenths. The margin of the acknowledgement's timeout is 8 frames instead of 2, since a peer's host may be computing; that value was not searched.

The same run of `field-demo` is again identical. With both changes it took 84.2, 84.0 and 77.8 s of processor time, against 83.2, 83.2 and 77.5 s before, run side by side on a busy host.

A driver that was written in a trial for the last release, with plain UDP and its own MuJoCo drone, ran unchanged to a clean audit.

## What went wrong

- The host dropped broadcasts with its own id, as echoes. The bench's radio injects the planned launch's beacon under that id, so released drivers flew alone. Echoes are now dropped by their source port, in the UDP link.
- The loop fixes its time for a cycle, and the hardware's devices at first stayed live. On a starved host, a scout with exact poses became unverified in its first seconds, and then flew by a wrong
  correction of 26 m. The devices are now read once, just before the clock. That alone [did not fix it](../../localization/bugs/flown-steps-taken-for-jumps.md#stalls-of-the-host).
- The test of the released driver fails on a starved host, and now the cause is known: a driver whose process needs over 5 s past the launch to start counts as restarted, and its scout cannot verify its pose in the 40 s that remain.
