# Spending less air time on writes and the feed

## The problem

On a radio with collisions, air time limits everything. The target for planned `pollard` was 12 MB
in the first 175 s, with no later usable map. **It is missed.** `benchmarks/message_traffic.py`
counted this on seed 1, in 34.9 MB and 505,000 frames:

| Message | Count | Hops | MB over all hops |
|---|---|---|---|
| Bases | 33,179 | 49,353 | 3.65 |
| Feed batches | 3,631 | 13,800 | 2.90 |
| Appends | 18,591 | 18,784 | 2.50 |
| Deltas | 15,600 | 17,842 | 1.33 |
| Read requests | 33,681 | 49,560 | 0.86 |
| Outcomes and append replies | 33,986 | 36,380 | 0.41 |
| Feed acknowledgements and statuses | 4,499 | 17,323 | 0.30 |
| Conflict queries and replies | 10,937 | 13,025 | 0.27 |
| All | 167,689 | 236,218 | 12.53 |

Half of the reads led to no delta, and the feed's acknowledgements took as many hops as its views.

## The changes

1. **A batch codec under the nodes.** Each field is a bit-packed difference from the same field of
   the previous message, and messages between a scout and a replica that follow within 60 ms share
   a packet. Batch message types were the alternative. They would have given the leader a second
   path for every request, whereas here each delta keeps its id, outcome and history record.
2. **Batches by shard.** Due tiles wait for others until their joint waiting cost pays for the eight
   packets of a write. After a timeout one write probes the shard; before, each repeated itself.
3. **Lazy feed acknowledgements,** up to 4 s late, which double as polls. Rarer polls would find a
   new leader later, so it announces itself.
4. **Deferring small gains.** Reads that were forecast to add under 1 m² were 39% of all reads and
   4% of the surface. Long waits are now stretched, a mapped stretch of flight gets one probe per
   batch instead of two, and a tile that was just read is left out of the next conflict query.

## Each change by itself

Four floors and 80 drones, no fault, first 125 s, seed 1, simulator, one run each. Each row adds one
change to the row above. "Crossing" interpolates when the worst floor passes; the flight bound is
102.1 s. The delay is from first sight to the tablet.

| Step | Air, MB | Frames | Deltas | Crossing, s | Delay p50, p90, s |
|---|---|---|---|---|---|
| Before | 9.55 | 127,056 | 4,097 | 108.0 | 5.4, 15.3 |
| Codec | 8.18 | 123,530 | 4,090 | 107.6 | 5.2, 12.7 |
| Batches, threshold 64 m²·s | 6.73 | 96,141 | 3,742 | 111.1 | 6.9, 13.2 |
| Feed | 6.21 | 89,760 | 3,750 | 111.3 | 7.0, 13.4 |
| Deferral | 5.75 | 85,253 | 3,401 | 112.2 | 6.7, 12.7 |
| **Threshold 32 m²·s, stretched from 10 s instead of 15 s** | 6.38 | 91,752 | 4,157 | 109.6 | 5.5, 11.4 |

The last row was chosen: time comes before bytes. All of `pollard`, seed 1, first 175 s, with a
flight bound of 143.4 s. The mesh and the placement were replaced meanwhile:

| Routes, placement | Writes | Air, MB | Crossing, s | Delay p50, p90, s |
|---|---|---|---|---|
| Planned, planned | Before | 34.9 | 150.2 | 5.0, 12.1 |
| Planned, planned | Changes 1 to 3, threshold 128 | 20.8 | 154.6 | 9.2, 16.5 |
| Learned, planned | Changes 1 to 3, threshold 64 | 25.4 | 150.6 | 6.8, 13.6 |
| Learned, moving | The same | 37.3 | 151.5 | 7.9, 16.9 |
| Learned, moving | Changes 1 to 4, threshold 64 | 34.7 | 151.0 | 7.9, 16.8 |
| Learned, moving | **Changes 1 to 4, threshold 32** | 35.5 | 150.9 | 6.6, 15.6 |

Moving shards cost as much as the batching saved. An append took 1.75 hops instead of 1.02, members
that moved copied their logs, and scouts got 3,100 redirects instead of 480.

## Why 12 MB is out of reach

In the 20.8 MB run, messages alone were 7.5 MB over all hops, nine tenths of it in deltas, appends,
bases and views. At 30% loss and in full frames, that needs about 12 MB before any link
acknowledgement or beacon. The rest must come from the model: the deltas are five times the size of
the final geometry, and each is sent to three replicas.

## Wrong guesses, and what was not built

- Waiting longer was expected to halve the deltas. A threshold of 128 removed only a quarter, since
  most come from different scouts, and it nearly doubled the median delay.
- Bytes and delay were expected to fall together. Only the 90th percentile fell, in the smaller site.
- A conditional read, with a few patch keys by which the leader could skip a useless base, was
  estimated at 4% after the cost of its keys. A scout also needs that base to vote and to register.
