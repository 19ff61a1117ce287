# Three gaps remain in the fixes for jumps, wipes and merged views

**Found by** an independent test of those fixes, on real processes. No fix has been tried. Each test is an expected failure.

| How it showed | Cause | Test |
|---|---|---|
| After two jumps of 3 m, 4 s apart, 3 of 4 scouts wrote over 1.5 m off | The first jump's excess enters the detector's noise estimate, and raises its threshold for 16 frames | `tests/localization/jumps/test_sequences.py` |
| After the tablet's wipe, its restart and a recovery, 16 cells of a backlog's rubble were mapped, against 30 | A restarted tablet takes a view's arrival for its observation, which dates all its free cells | `tests/model/test_restored_views.py` |
| A wiped tablet trusted the tiles around a silent scout | One scout that is heard on a floor vouches for all of it | `tests/viewer/test_wipe_with_one_silent_scout.py` |
