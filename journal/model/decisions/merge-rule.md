# The merge rule, and what a scout trains on

## Problem

Many scouts write the same tile from bases of different ages. A scout that saw little must not pull
the tile towards blank or towards a coarse base, and fetching bases costs radio time.

## Measurements

`benchmarks/model_quality.py demo --seed 2`, per tile. The F-score is at 0.10 m for GEOMETRY views.
Every row is a usable map.

| First sweep, redundancy filter on | Deltas | Delta bytes | Base bytes | Final view | F-score |
|---|---|---|---|---|---|
| `prior`, fetched base | 4.6 | 227 | 556 | 62 B | 0.990 |
| `mean`, fetched base | 4.6 | 227 | 556 | 62 B | 0.990 |
| Base 4 versions old | 7.4 | 425 | 400 | 78 B | 0.986 |
| Blank base (an EVIDENCE view) | 6.5 | 313 | 577 | 95 B | 0.985 |
| No fetch (version 0) | 10.9 | 690 | none | 93 B | 0.981 |
| Writes wait 4 s instead of 12 s | 7.1 | 296 | 812 | 66 B | 0.989 |
| Writes wait 30 s | 3.5 | 196 | 439 | 59 B | 0.991 |

| 180 s with `send_redundant` | Deltas | Delta bytes | Final view | FULL view | F-score |
|---|---|---|---|---|---|
| `prior` | 35.8 | 1,728 | 69 B | 139 B | 0.985 |
| `mean` | 35.8 | 1,901 | 68 B | 124 B | 0.984 |
| `prior`, base 16 versions old | 36.9 | 1,969 | 99 B | 178 B | 0.978 |
| `mean`, base 16 versions old | 36.9 | 2,064 | 99 B | 175 B | 0.978 |
| `prior`, blank base | 36.6 | 2,293 | 145 B | 258 B | 0.968 |

## Decision

`prior` on a fetched base. With the filter on, a delta almost never holds a patch that its base has,
so the rules coincide. They differ when redundant evidence is sent, which is when radios are full,
and there `prior` saves 9% of delta bytes. On a flat floor observed 24 more times from coarse, old
bases, a stored error of 0.2 cm peaked at 0.8 cm with `prior` and at 1.4 cm with `mean`.

The blank base was expected to save download bytes, and it saves none. An EVIDENCE view is only 18 B
smaller, and without distances the filter cannot tell noise from new surface, so tiles collect
spurious patches that enlarge every later view. An old base hurts for the same reason, not through
the merge arithmetic. `merge.base = "blank"` stays for comparison.

## A trap in the prior rule

The rule multiplies `d` by `(W_b + e) / e`, and its quantization error with it. The first version
coded a patch's detail in steps unrelated to the base's, so `d` was nonzero even where nothing had
changed. Now a delta's detail adds to the base's, the views' steps are multiples of the delta's, and
`W_b` is a constant 2. Views carry no weights.
