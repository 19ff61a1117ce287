# Surface with only a few returns misses the limits of "no loss"

**Found by** earlier measurements of an 8 x 8 sensor, and of a dropout in an area that was already mapped.

**How it showed.** Two drained missions that shed nothing have a `final_recall` of 0.866 (limit 0.97), and a `backlog_recall` of 17 of
22 points (limit 0.95).

**Cause.** The score counts every point that one ray without noise has hit. With 8 x 8 pixels and 45 degrees, most missed points
are on floors and ceilings. Of that mission's 11,214 returns, 776 are not on the map: 286 were removed as outliers, and 408 had no plane fit, so
no normal. The 22 points of the backlog are what is left of 20,027 after removing all that a scout in range also saw.

**Attempt.** The filters were removed one after another.

| Cumulative change | `final_recall`, 8 x 8 | Its `detail_precision_min` | `backlog_recall` |
|---|---|---|---|
| None | 0.866 | 0.993 | 0.77 |
| Any single patch is worth a write | 0.877 | 0.993 | 0.77 |
| One agreeing neighbour keeps a pixel | 0.903 | 0.992 | 0.82 |
| No patch is explained by nearby surface | 0.941 | 0.970 | 0.91 |
| Misses below a retraction are ignored | 0.942 | 0.970 | 0.91 |

**Not fixed.** Neither limit is reached even then, and these filters are what keeps outliers off the map and small holes open. Nothing
was changed. Normals that are fitted across several frames might help the small sensor, and were not tried.

Since [small gains are written](../../nodes/bugs/small-gains-were-never-written.md), the two figures are 0.876 and 20 of 22. Of the 500 points that the
small sensor misses, 338 lie 0.15 to 0.25 m from mapped surface, and the backlog's two at 0.17 and 0.20 m. Drawing patches larger
would reach them, but would also draw floor over the rim of every hole, so it was not built.

**Tests.** `tests/evaluation/scoring/test_no_loss_limits.py`, as expected failures.
