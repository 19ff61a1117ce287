# A check of the transceiver against its rules

The transceiver replaced a channel that had been reviewed, so it was read again by someone who had not
written it, and tested from outside: `tests/runtime/radio/test_transceiver.py`.

## Method

The tests advance the air in steps of 0.2 ms and record every frame, acknowledgements and probes
included. They then derive the rules from that record, without the channel's own code.

| Rule | Check | Result |
|---|---|---|
| Every frame pays air time and turnaround | Durations, gaps and byte counters of 8 saturated radios at 30% loss | Held |
| Collisions and deafness apply to every frame | Each reception against all overlapping frames | Held |
| A transceiver knows only what it hears | A sender's frames are identical, to the nanosecond, whether its recipient is off, out of range, on another channel, or cut off in either direction | Held |
| It acknowledges only what it has room for, and forwards nothing | 32 frames for a host that reads none | Held |
| Host interval, 16 frames to send, 5,000 operations a frame | At 20 and 50 ms | Held |
| It stops with its node | A crash; a node that raises | **Failed for a node that raises** |
| Nothing reaches a node that it could not know | A restart 1 ms before an exchange | **Failed** |

## Defects

- A node that was stopped for an exception or a limit kept its transceiver. In the simulator it
  acknowledged 16 more frames; in real processes it did so until the process was reaped, up to 0.5 s later.
- A node that restarted inside an interval had its radio on from that interval's start, and got frames
  from up to 20 ms before its boot. The radio now starts at the next exchange.

## Accepted

- With own budgets, a receiver delays its acknowledgement while a frame of the same sender waits in its
  backlog, and so reads that header early. The backlog stands for frames that are still arriving.
- A cancelled frame frees its slot while its burst is still on the air. Nothing more is sent for that.
- The recipient's address is part of the 16 bytes of overhead, as before.
- The block number has 3 bits. A sender that restarts, or gives up 8 blocks, within 0.5 s can have a new
  frame taken for a duplicate and acknowledged. That is a lost frame, which the layers above must survive.
- Links and positions change only at exchanges, so a link fault begins and ends up to 20 ms late.

## The rewritten tests

The channel's tests keep every case and tolerance. Those of the drivers are wider only by the host
interval (two bounds, by 4 and 6 frames). Tests of overhearing, aborted backoffs, postponed
transmissions, multicast frames and deferred work went with their mechanisms. Two things are no longer
tested: a lower bound on the default speed, and garbage in link acknowledgements, which now never reach
node code. The earlier allowance of 10% postponed transmissions is gone: a late process changes no reception.

The two tests that replace `test_truncated_bag_is_refused` cover the same formats and more. The refusal
remains for a bag with no intact message, and the frames of the others are compared with the room.

## Sessions

Sessions (dc95b43) were checked in the same way, by a model that had not written them. They break no rule. A session
follows from the acknowledgement's `turn` and `wait`, its channel from the two ids, and its end from the transceiver's own
clock and carrier sense. A sender in a session senses no carrier, which the rules leave to it.

| Rule | New check | Result |
|---|---|---|
| Air time, turnaround, collisions | The 8 saturated radios, now on 1, 2 and 16 channels | Held |
| Every retune is paid | The gaps between each radio's frames on two channels, and between an acknowledgement and its session | Held |
| A transceiver knows only what it hears | Either end's frames are identical whether its peer crashes or is cut off in a session. It returns to its own channel | Held |

The earlier tests did not cover the retune: they passed with a session that changed its channel at no cost. The new one fails.

No assertion of dc95b43 or 9e827cf is weaker than before.

| Test change | Finding |
|---|---|
| The mesh testbed applies `shadowing_m` | Stricter. It had ignored the option |
| New arguments of `select_tiles` and `select_batch` | The assertions are the same |
| `FakeMesh.get_contention` returns 0 | The message-level tests run as before. So only whole missions on a shared channel reach the longer batch interval and timeouts |
| `field_faults.toml` cuts off three scouts, not one | The three include the one. On seeds 1 and 2, simulated, that one was destroyed before its return, and 1 delta was rebased; now 8 and 23 are. From 50 to 60 s the scouts submit 55 and 63 deltas in place of 90, so the replicas' loss meets less steady load, and a returning backlog |
