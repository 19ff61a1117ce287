# The first start, and the time around a flight

## Problem

On four cores with an empty cache, `field-demo` flew after 84 s: 3 s of imports, 11 s for the world, 63 s of compilation and 7 s of loading. The
target is 60 s, with no compiled code in the repository. For `field`, the ground truth also blocked the launch, for 48 processor seconds.

## Where compilation goes

About 205 processor seconds, in 530 compilations of our kernels and 390 of Numba's own functions. No kernel takes more than 3 s.

| Part | Share |
|---|---|
| Lowering to LLVM, and printing and parsing it | 26% |
| Optimization of functions and modules | 25% |
| Type inference | 14% |
| Machine code | 14% |
| Wrappers for Python and for C | 4% |
| Garbage collection, spread over those | 13% |

Four cores could do that in 51 s, but the model's kernels were one chain of 92 s, in which each call needs the previous one's result.

## Changes

| Change | Gain by itself |
|---|---|
| The world is built beside the compilation | 11 s that were serial |
| The model's chain is three tasks, and the two longest have priority | The longest task: 92 s to 36 to 49 s |
| Workers collect garbage every 500,000 objects | At most the 13% above. Without any collection, one process reached 1.1 GB |
| No wrapper for C | 2.6 s to generate them, and their optimization |
| An inner kernel is not compiled again for a constant argument or a loop's first value | The radio: 25 s to 14 s, with the collection |
| The scorer's kernels compile during the flight | 15 s of work before the launch; the first coverage is shown later |
| Localization's warm-up calls its own kernels first, and starts early | It had run alone for the last 15 s |

Together, `run field-demo` launched after 46 and 49 s on four cores of a loaded host, with 160 processor seconds. The margin depends on the host.
Before the last two changes, a virtual machine took 54 and 60 s, and later 81 and 87 s, when even its imports took half as long again. I did not measure the final version there.

## Not done

- **A lock per kernel,** so that no two workers compile the same one. Ordering the tasks avoids most duplicates.
- **No machine code for kernels that only kernels call.** It would save up to 10%, and needs a subclass of Numba's code library.
- **A committed list of signatures** would balance the workers perfectly, but is stale after any change of a type.

## Around the flight of `field`

`simulate field`, 240 s, on 8 cores with compiled node kernels, one run:

| Phase | Wall time |
|---|---|
| Imports, building and flight plan | 14 s |
| Starting the nodes, and the first second | 2 s |
| Ground truth, now beside the flight | 15 s, ending at mission second 33 |
| Live scoring | One sample behind from 60 s on |
| Final scores 5 s, audit 2 s, `report.html` 8 s, the rest 6 s | 21 s |

So 37 s are outside the flight. The scorer's share of the cores during it was not measured apart. With `--stop-when-usable`, the simulator used to wait for the
scorer every second. It now waits only from the earliest time at which the missing samples could end the run, and so stops at the same second.

The flight plan has no dominant part: 3 s each for the path search, the viewpoints' visibility and the targets. I left it.

## The numeric work in flight

cProfile of one worker, from 70 to 85 s of `field`. It inflates Python code, so the kernels' true shares are higher.

| Part | Share |
|---|---|
| Training appearance; `train_blocks` alone | 14%; 6.2% |
| Sampling a frame; `vote_on_patches`, `extract_samples` and `trace_free_space` | 12%; 3.3% |
| Scheduling writes | 9% |
| Exploration | 6% |
| Rendering; the textures, the rasterizer and the noise | 5.5%; 0.8% each |
| Memory accounting | 5.4% |
| Novelty, mostly `classify_patches` | 4.7% |
| Localization | 3.3% |

The profile is flat, and none of it has been tuned. Known waste: a frame's noise is drawn twice, for the frame and for the pose (1%), and each call that
charges work sums all of a node's memory again.
