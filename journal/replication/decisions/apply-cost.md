# The cost of applying a delta

## Problem

At a hot spot with `send_redundant`, replicas ran out of compute before they ran out of radio
([dropouts](../../nodes/decisions/dropouts.md)). The same cost limited a new member's replay of a long log.

The workload below is the longest log of a 410 s `pollard-dropout` run: 8,477 deltas for 192 tiles,
replayed by `benchmarks/apply_cost.py`. From version 20 of a tile on, a delta had 72 sites and 50
bytes on average, and changed 130 of the state's 7,361 words. A view had 188 sites, of which a delta
changed 3 (median 1). The median base age was 0, and the 90th percentile 4.

## Result

Thousands of operations per delta. The digest over all states and base views did not change. For the
last column, the logged deltas were decoded and coded again in the new format. Its merge and apply rows
include the 145 per merge that [the audit](#audit-of-the-charges) restored.

| Step | Before | Sparse records | All changes |
|---|---|---|---|
| Follower: load the base and the state | 215 | 228 | 178 |
| Decode the delta | 509 | 509 | 329 |
| Merge | 274 | 274 | 207 |
| Store | 437 | 46 | 46 |
| **Follower: apply** | 1,435 | 1,057 | 760 |
| **Leader: apply** | 1,273 | 853 | 602 |
| **Leader: serve a base** | 897 | 860 | 510 |
| Tile records on disk, kB | 3,015 | 3,211 | 3,211 |

Host time per follower apply, alternating on a loaded machine, was 1.06, 1.22 and 1.00 ms before, and
0.83, 0.66 and 0.68 ms after. The goal was 500 per apply and 600 per base; both applies miss it.

## Changes

**Sparse records.** A version is stored as the words that changed, as XORs, with a deflated snapshot
every 16 versions. Before, each apply deflated 14.7 kB twice. An uncompressed latest state was
rejected without a trial, since it writes four pages per apply. Loading a state that is not cached
became dearer: it now applies up to 15 records to a snapshot.

**Sparse merge.** The merge joins the sorted rows of the delta and the base instead of expanding both
to 2,304 rows: 67 less per apply.

**Views.** `build_view` tests one word per site instead of four weights in three passes: 55 less per
view, of about 160.

**Caches.** States and views had 250 kB and now have 607 kB. The follower still misses the state cache
on about half of its applies, because its three shards write more than the 26 tiles that fit. The
feed keeps 80 kB of its references decoded, instead of decoding one twice per view; that gain was not
measured by itself. The fullest replica in 130 s of `pollard-dropout` held 1.73 MB.

**Skip flags.** The coder evaluated its network for all 384 cells and for six sites per occupied cell,
even for a view equal to its reference. Mean bytes on 14 buildings that were not trained on, and
thousands of operations on the hot log:

| Format | Whole view | Difference | FULL view | Delta | Hot difference | Hot delta |
|---|---|---|---|---|---|---|
| Before | 49.63 | 19.82 | 77.56 | 41.93 | 674 | 507 |
| Flags for rows of cells, and layers and rows of sites | 50.31 | 20.43 | 77.64 | 41.91 | 173 | 350 |
| Without the contexts that an ablation found useless; two more for flags | 50.24 | 20.31 | 78.15 | 42.07 | 189 | 316 |
| No flag after a row of sites with changes; two more contexts for masks | 49.83 | 20.04 | 77.99 | 41.89 | 198 | 317 |
| The same for rows of cells; a context more for cells, distance and detail | 49.75 | 19.84 | 77.36 | 41.73 | 203 | 327 |

The third and fourth rows were trained with other learning rates; for the last row, that was
worth at most 0.1 bytes. A flag costs bytes where changes are dense, because it is predicted less
well than the symbols that it replaces. On the contents of two `demo` simulations:

| | Whole view | Difference | FULL view | Delta |
|---|---|---|---|---|
| Bytes before, after | 76.16, 76.01 | 23.66, 23.27 | 60.57, 60.76 | 47.14, 46.87 |
| Thousands of operations before, after | 671, 533 | 737, 288 | 921, 496 | 391, 262 |

Over those simulations, skip flags, the sparse merge and the view change together took the replicas
from 4.1 and 4.3 billion operations to 2.4 and 2.5. That was before the audit, which adds 145
thousand per merge.

## Audit of the charges

Callgrind counted instructions before and after these changes, with the kernels compiled for scalar
x86-64, on a room of 205 sites and a delta of 106. The interpreter's instructions are excluded. The
merge row includes its NumPy calls and copies; the others count kernels only. In thousands:

| Step | Charged before, after | Instructions before, after | Instructions per operation |
|---|---|---|---|
| `build_view` | 174, 119 | 389, 270 | 2.2, 2.3 |
| Decode the delta | 664, 394 | 2,264, 1,416 | 3.4, 3.6 |
| Encode the whole view | 750, 522 | 2,471, 1,751 | 3.3, 3.4 |
| Encode a difference | 750, 190 | 2,523, 590 | 3.4, 3.1 |
| Merge, as first charged | 294, 84 | 384, 303 | 1.3, 3.6 |
| Merge, corrected | 294, 229 | 384, 303 | 1.3, 1.3 |

The sparse merge saved 21% of the instructions, but its charge fell by 71%. The baseline charged the
merge more per instruction than these other steps, and lowering that rate is a change of the compute
limit, not a gain. The merge now has the baseline's rate again.

With Numba's bounds checks on, 9,640 random or damaged inputs to the decoder gave no invalid access,
and neither did merging, viewing or meshing the 2,980 that parsed. The most expensive call took 28 million
operations.

## Wrong guesses and bugs

- A served base was estimated at 2.5 million operations. It was 0.9, three quarters of it in the coder.
- Hot deltas are short, so decoding them was assumed to be cheap. It was the largest single step.
- Sharing equal views between versions looked promising, but more than half of the deltas change the
  view, and only building it shows whether one did.
- Adagrad and other learning rates were to win back the bytes that the flags cost. The best gained 0.3%.
- The tile records first changed without a new format version, so the audit of an earlier run
  reported hundreds of false violations. Version 1 is now refused with one error. Tests now
  pin the record layout and the coded bytes to their format versions.

## What is left

Decoding is the largest step of an apply, and its cost is now mostly the delta's own values. A follower also
builds a view for five of six deltas. An incremental view is hard to keep bit-identical, since joining
layers and the quantizer's hysteresis both propagate from site to site.

The BLAKE2 digest of a state has never been charged. By its operation count it would add about 150
to each base that a replica builds. A follower computes it too, although only readers need it.
