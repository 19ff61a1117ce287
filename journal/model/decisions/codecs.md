# Coding views and deltas

## Problem

The tablet's radio nets about 18 kB/s for 3,072 tiles, and each write also downloads a base.

## Steps

Mean bytes per tile on `demo`, seed 1:

| Step | GEOMETRY | FULL | EVIDENCE | One delta |
|---|---|---|---|---|
| zlib on the quantized arrays | 266 | 420 | 199 | 140 |
| Range coder with a learned context network, 18 buildings | 84 | 164 | 62 | 40 |
| A stricter redundancy filter (fewer spurious patches) | 76 | | | 46 |
| 96 training buildings | 70 | | | 49 |
| No pinholes, so more regular masks | 65 | | | 49 |

Deltas grew because the smallest ones were no longer sent. Of the 70 B, patch masks took 27, site
presence 16, distances 15, cell states 8 and detail 3.5. The outline of the surface costs more than
its position.

The network sums one 16-wide int8 embedding per context and has one output per binary decision. That
is 0.45 million operations a tile, which matters since a replica is blocked while it computes. Wider
networks were not tried. One traversal serves both directions, so they cannot diverge.

## Tried and rejected

Coarser GEOMETRY steps, each with weights retrained on 14 buildings (`demo`, seed 2):

| Distance step | View | All differences of a tile | Recall | F-score at 0.10 m |
|---|---|---|---|---|
| 9.4 cm (kept) | 63.6 B | 138 B | 0.999 | 0.990 |
| 14 cm | 58.4 B | 132 B | 0.999 | 0.967 |
| 19 cm | 58.2 B | 132 B | 0.980 | 0.965 |

Sending every version as a difference costs 2.2 to 2.5 times the final view, since each pays for the
ragged outline of a half-seen tile. An unchanged view costs 2 B. Fewer views save more than any
quantizer does.

Filling masks that lack one patch would code better, but a hole of 0.5 m can be a single missing
patch, so it was not built.

## Robustness

A range decoder turns any bytes into symbols. Ours re-encodes as it decodes and accepts only the one
canonical encoding, with a 7-bit checksum. So a payload cannot carry extra bytes, and a wrong
reference is nearly always detected. Content that the model codes badly falls back to fixed-width
fields, which always fit 6,000 bytes.

## Bug: a stale compiled codec

Renaming variables in the codec changed the result of a simulation. The frames were identical, and
the first difference was the arrival time of a FULL view. Numba invalidates a cached kernel only
when the kernel's own file changes, but the kernel embeds the constants and functions of other
files. The FULL distance step had changed from 16 to 24 in `site_codes.py`, and the cached coder
still computed its contexts with 16. Encoder and decoder shared the error, so every test and audit
passed; a fresh installation coded FULL views differently under the same model hash. On `demo` with
70 s of flight the tablet received 124,006 bytes with the stale kernel and 114,303 with a fresh one.

`compile_kernel` then put a digest of the model's sources into each cache file's name. It has since
been [replaced](../../runtime/decisions/kernel-cache.md), for all kernels.
