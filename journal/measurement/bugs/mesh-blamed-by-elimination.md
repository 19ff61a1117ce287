# The report blamed the mesh for whatever missed a threshold

An independent test of the page flew `field-demo` on seed 41 with a slower chip, and with a slower radio. Both reports said "the
mesh", and that no hardware limit was reached. The same was known of a dropout during 29 s of a 64 s wait.

| Setting | Usable at | Busiest chip | Busiest radio |
|---|---|---|---|
| None | 50 s | 25.8% | 39.6% |
| `compute_mflop_s=20` | 85 s | 89.95% | 30.3% |
| `bitrate_kbit_s=125` | 80 s | 25.6% | 57.6% |

**Cause.** The thresholds are 90% and 60%, and "the mesh" was what remained.

**Fix.** From two thirds of a threshold on, or with a fault or an outage that could have delayed the map, `binding` is `unknown`,
and the explanation lists the candidates with their figures. Lower thresholds would name these two, but only move the edge:
[a `field` that its mesh delayed](../decisions/failure-causes.md) had a radio at 51 to 53%.

**Tests.** The three tests of a "possible cause" in `tests/evaluation/test_roofline.py`.
