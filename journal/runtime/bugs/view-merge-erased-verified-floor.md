# One tablet's outage erased most verified floor on all tablets

An independent test of sorties found it on real processes. A tablet was out of range for the end of a sortie, and the next one started from it. On the other tablet, verified floor fell from 192 to 55 m².
The audit passed, since every delta was applied.

The first tablet's views were ahead of its archive, so it had them merged at once, although the other tablet was restoring their deltas. A view has no times, so its merge unverified the whole tile as of the
view's time, also against verdicts that arrived later.

- A tablet keeps such a view until it has copied the logs of the tablets in contact. It waits 45 s for a route, and at most until half of the radio time.
- After a recovery within a sortie, it merges no view whose deltas its own archive has.
- A merge that remains unverifies only the pixels on which the view is worse than the tile, and adds the view's hazards. If both show a pixel as verified, the last event of each history is that verdict, and so is
  the last event of both together. A flag in the command keeps earlier logs bit-exact.

I did not let a view verify floor by itself. On a blank tile, a later hole clears no verdict, since it removes no floor there.

The cost is that such tiles stay stale while the logs are copied, at about 2.5 kB/s.

Tests: `test_view_is_not_merged_while_another_tablet_has_its_deltas` in `tests/missions/test_checkpoint_loss.py`, and `test_restored_view_keeps_only_the_verdicts_that_it_confirms` in `tests/model/test_verification.py`.
