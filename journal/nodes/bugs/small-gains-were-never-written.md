# Gains under 0.15 m² of a tile were never written

**Found by** the project's own checks of its known limits, which had recorded it as an expected failure.

**How it showed.** Scouts reported that they were drained while they held new surface. One or two patches, a thin cell, a single
contradicted patch or up to seven free cells of a tile never reached the map.

**Cause.** `MIN_NOVELTY_M2` lets a small gain wait for more evidence. Only a backlog waived it, so the wait had no end.

**Fix.** A tile's evidence becomes *final* once its scout expects no more: after its last frame, when other writes stop waiting too.
In flight that takes 240 s, or 480 s while the map still grows. Any final gain is written, with the lowest priority, and a scout
that holds one is not drained. A final remainder is written after its first read, and no longer after a second.

The first version broke `test_hot_tiles_apply_once_and_starve_no_scout`: fifty scouts landed together and wrote the same small gains,
and 5.6% of the deltas were refused. Such a write now asks for a grant.

**Cost.** `field-demo`, seed 9301, before the grants were added:

| | Usable, s | Drained, s | Deltas | Sent, MB | Samples left buffered | `detail_precision_min` | Legible targets |
|---|---|---|---|---|---|---|---|
| Before | 65 | 291 | 1,470 | 7.51 | 56,859 | 0.9967 | 9 of 9 |
| After | 65 | 289 | 1,638 | 7.67 | 25,551 | 0.9967 | 8 of 9 |

The flights diverge after 65 s, and the ninth target was not traced. The samples that stay buffered add nothing to the map.

Appearance waits for a tile's geometry, so it finishes later. On seed 9303 the feed emptied at about 340 s, against 322 s without small
gains and 328 s without their grants. With the grants and unrelated changes, seed 9301 was no longer drained at its limit of 300 s.

An independent test then compared `field-demo` before and after this fix and the other changes to the model:

| | Before | After |
|---|---|---|
| Drained, s, on the same planned flights (two seeds) | 241, 239 | 243, 243 |
| Drained, s, exploring (nine seeds): mean and range | 299, 275 to 351 | 297, 269 to 315 |
| Of 16 seeds, not drained at 300 s | 5 | 10 |
| Of 16 seeds, with an illegible target | 4 | 4 |
| Mean `final_recall` of the nine seeds | 0.9980 | 0.9970 |

In the runs that were traced, only colour was left after `duration_s`. It starts when exploring ends and takes about 160 s, so the
scenario's limit lies in the middle of the spread. The recall was lower in 13 of 16 seeds, but not on planned flights; its cause was not traced.

**Tests.** `test_drained_scout_holds_no_new_surface` and `test_flying_scout_writes_small_gains_of_tiles_that_it_has_left` in
`tests/nodes/scout/test_sample_delivery.py`.
