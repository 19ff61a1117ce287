# Speed against cores, and the numeric work

## Problem

`field` should simulate at 0.25, 1 and 2 mission seconds per wall second on 1, 8 and 32 cores. The simulator was parallel, but no kernel had been tuned.
All figures are of seed 1 on 32-core AMD EPYC virtual machines, with CPython 3.11. The mesh was congested then, and `field` did not become usable,
so they cover fixed spans. A mesh that delivers more deltas will cost more.

## Where the time goes

The first 140 s cost 3.4 processor seconds per mission second in 8 workers, and about 5 at their end. The air and the exchange cost 0.09.

| Part, by a sampling timer in each worker | Share |
|---|---|
| Training appearance | 18% |
| Sampling a frame, and novelty | 17% |
| Exploration | 12% |
| The sensor; steering and its log | 9%; 4% |
| Replicas' timers and merges | 9% |
| Receiving and sending frames | 6% |
| Scheduling writes; fitting geometry; memory accounting | 3% each |

By `perf`, the interpreter has 43%, the kernels 35%, NumPy 9% and libc 5%. So free kernels would gain 1.5 times at most. Small kernels take two to five
times as long in flight as in a replay of the same calls, probably because each node finds the caches cold.

## Changes

Each kernel was replayed on 40 calls recorded in flight; the best of four rounds, on a shared host.

| Kernel | Change | Before, µs | After, µs |
|---|---|---|---|
| `train_blocks` | 64 entries pass a layer together, with each sum in its old order; a table of neighbours; inlining | 669 | 239 |
| `classify_patches` | No reference counts in its callees, and unsigned indices | 67 | 41 |
| | And forced inlining | 41 | 33 |
| `vote_on_patches` | No reference counts; inlining added nothing | 27 | 21 |
| `project_voxels` | No tuple indexed by a variable; inlining | 256 | 159 |
| `accumulate_samples` | No reference counts; a radix sort | 25 | 20 |

Histories, flight logs and telemetry of 140 s are byte-identical before the change on 8 workers and after it on 5.

These kernels had 15% of the time, so the table predicts a gain of 8%. **No gain has been shown for a whole mission.** Three alternating runs of the first
70 s on 8 cores gave speeds of 2.11, 2.40 and 2.70 before, and 2.21, 2.45 and 2.63 after. That span was a poor choice, since voxels wait up to 60 s for training.

## What failed, or was left

- Without reference counts, the geometry codec, `extract_samples` and the exploration kernels were no faster.
- A kernel inherits the lack of reference counting from its first caller, so an inner kernel cannot call one that allocates.
- `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864` saved 7% of processor time in one pair of runs. It must be set before Python starts.
- A frame's noise is still drawn twice (1.5%), and the flight log is opened for each record (1.5%).

## Speed against cores

`benchmarks/simulation_speed.py`, in the 20 s that end at each mission time. One run each, and the median of three for 8 cores.
The runs on 1, 2 and 16 cores shared one host, on separate cores. `run` never exceeds 1.

| | 21 s | 41 s | 61 s | 81 s | 101 s | 121 s | 141 s |
|---|---|---|---|---|---|---|---|
| `simulate field`, 1 core | 1.15 | 0.67 | 0.41 | | | | |
| 8 cores | 4.51 | 2.78 | 1.89 | | | | |
| 8 cores of a shared host, before the change | 6.06 | 3.40 | 2.22 | 1.68 | 1.34 | 1.26 | |
| 32 cores | 5.11 | 3.54 | 2.06 | 2.52 | 2.30 | 2.10 | 2.14 |
| `run field`, 16 cores | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | | |
| `run field-demo`, 2 cores | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | | |

On 32 cores, perfect balance would give 6, and the serial part would allow 11. An interval has about 3 ms of work per worker and takes 9.5 ms:
it waits for the busiest worker, and nodes cannot move between workers. Speed against machines was not measured.

## 10,000 drones, on paper

| Resource | At 240 drones | At 10,000 |
|---|---|---|
| Node code in real time | 5 cores | 210 busy cores; 42 hosts at the measured 240 drones per 16 cores |
| Memory of `run` | 2.6 GB for [`pollard`](../../runtime/decisions/drivers.md) | 110 GB, and a copy of the world on each host |
| The air and the exchange, in one process | 0.09 cores | At least 3.7, which limits the speed to 0.27 |

So the air must be split by region, with the frames near a border given to both sides. An acknowledgement follows its frame after 0.2 ms, so the regions
must be threads of one host. Each host should also build only its own part of the world.

## Speed by driver and cores

Mission seconds per wall second from the launch, without set-up and scoring, in one run each of seed 1 on an AMD EPYC virtual machine. The load grows while the drones launch, so a whole mission is slower. [The journal](simulation-speed.md) has the profile.

| Command | Cores | Span | Mean | Last 20 s |
|---|---|---|---|---|
| `simulate field` | 1 | 60 s | 0.62 | 0.41 |
| `simulate field` | 8 | 120 s | 2.0 | 1.3 |
| `simulate field` | 32 | 140 s | 2.6 | 2.1 |
| `run field` | 16 | 100 s | 1 | 1 |
| `run field-demo` | 2 | 100 s | 1 | 1 |

```sh
.venv/bin/python benchmarks/simulation_speed.py field runs/speed --workers 8 --until 141   # --workers 0 times `run`
```
