# A resumed sweep mixed two versions of an extension, and refused the first release's sweeps

**Found by** an independent test of the operator's tools. After an edit of a radio model, rows with 32 and 0 acknowledged deltas shared one table.

**Cause.** The digest of the code covered only Tilemesh. And the first release stored `depth_scale = 5000` for every building, which looked like another scenario.

**Fix.** The digest covers the packages of all installed merge rules and radio models. `depth_scale` counts only for recordings.

**Cost.** Installing an unused extension ends a sweep's resumption too.

**Left as it is.** Changing a key that has one value is refused, since the runs' names collide. A first fix gave them new names, but an
existing test requires that refusal, which loses nothing. The manual now says so.

**Tests.** The last two in `tests/evaluation/test_sweep.py`, which failed before.
