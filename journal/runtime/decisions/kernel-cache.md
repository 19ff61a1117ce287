# The kernel cache

## Problem

Numba expires a cached kernel only when the kernel's own file changes, but the kernel embeds constants
and kernels of other files. That had [changed a codec](../../model/decisions/codecs.md#bug-a-stale-compiled-codec) once, and the
fix covered only `model`. About 100 kernels of `world`, `evaluation` and `viewer` still used
`njit(cache=True)`: after an edit of `dot` in `vectors.py`, `_find_contact` returned 0.425 from the cache and
inf without it. Two commits timed in one checkout could so be scored with each other's code.

The fix in `model` had the opposite fault. It hashed every file that the kernel's module imports, directly or
not, so a comment in `protocol` recompiled the model, and each digest left its files behind for good.

## Options

| Key of a cached kernel | Stale | Recompiles after | Result |
|---|---|---|---|
| Its file (Numba) | Yes | Any edit of the file | |
| All imported files, by regular expression | No | Any edit of those files | Replaced |
| **Its bytecode and options, and the values and kernels that it names** | No | Only an edit of those | Chosen. All 374 digests take 0.06 to 0.10 s |

The digest is taken at the first call, not at import, since a kernel may name one that is defined below it.

## What else could be stale

These came from reading Numba's `caching.py` and its flags, not from failures. Each is closed by the design.

- **Named tuples.** A type's name omits its field names, so swapping two fields of one type kept the old
  kernel. The signature's digest has the fields.
- **Numbered data files.** Numba reads a kernel's index, picks the first free number and writes. Two processes
  that save different signatures at once can pick the same number. Now each signature is one file, renamed into place.
- **`fastmath` is inherited** from whichever caller compiles a kernel first. The decorator always sets it.
- **A constant that a test patches** after the digest was taken. The digest is taken again before saving.

Saving a kernel deletes its files with other digests, and any file that was not loaded for two weeks.

## Costs

- The cache replaces a private attribute of Numba's dispatcher. `tests/kernels` fails if that stops working.
- All kernels now divide as NumPy does. Those outside `model` used to raise `ZeroDivisionError`.
