# Traced memory depended on earlier tests

**Found by** a developer whose test of a scout's memory failed only when it ran first. With work stealing, any test can be the first of its kind in a worker.

**Cause.** `tracemalloc` counts everything that the process allocates. A first call fills caches of the interpreter and of NumPy, and threads of earlier tests may still run.
Run in an interpreter of their own, three more of the 24 tests that trace memory failed:

| Test | Excess | Cause | Fix |
|---|---|---|---|
| The largest cell map | 2 to 10 kB | The interpreter's type cache keeps the names that Numba's dispatch looks up: 42 kB here, and another amount in each run | It is cleared after each frame, as in the tests of the scout |
| The person detector's peak | 1 to 5 kB | The same, 25 kB | The same |
| The size of a placement | 20 bytes | It is larger in a new process, as on a drone, and the product counted too little | It counts 50 bytes more |

**Fix.** These tests have the marker `fresh_process`, so each always runs in a new interpreter, which is also a drone's case. Their limits are unchanged.

**Cost:** a few seconds for each.
