# A second reading of the tests that changed after b1228634

Someone who wrote none of the changes below read every line of an existing test or checker that was changed or removed up to 80bc19fc.
Only the three restored tests were run.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `test_copies_on_adjacent_floors_are_neither_read_nor_acknowledged_until_they_spread` | It passed without any answer to the ten repeated submits | The submit that is logged gets none, and each of ten more gets exactly one `BUSY` |
| `test_markers_of_an_outage_keep_the_numbers_that_they_get_late` | A numbered marker could vanish within 50 s of the wipe | Every marker that ever had a number is listed at the end |
| Two tests in `test_withheld_writes.py` | "No version was read" passed without any read | They need a read, of version 0 |

## Weaker

| Test | How | Why it stays |
|---|---|---|
| `test_markers_of_an_outage_...` | A marker that first appears after 50 s has until 110 s for its number, not 80. One that appears after 80 s needs none | Such markers can appear at any time. The others must now be numbered on every tablet, on two seeds |
| `test_camera_in_another_frame_ends_the_start` | The product's clock is replaced, so its timeout does not cover the discovery | The test is about the message. The discovery's duration depends on the host |
| Page tests on `SteppedSwarm` | The annotations' own thread does not run, and no test starts on a mission that others have used | Both made the flights vary. Tests on real processes run that thread |
| `test_no_verified_pixel_or_route_is_unsafe_among_thin_hazards` | It was changed after its flight had verified 37% of the floor at 130 s, of the required 40%. Now the mean of three flights needs 42%, and each 40% by 150 s | Its safety checks are stricter, with three flights and one more time. The flight that failed would fail the old limit |
| `test_joined_scouts_save_what_they_saw_while_no_log_was_open` | One unanswered delta excuses any count of buffered samples | Samples of a sent delta are no longer handed over. It now also requires that no tile is pending |
| Hypothesis tests, and those that drew entropy | Every run has the same examples | `TILEMESH_TEST_SEED` selects others |
| `test_trajectory_is_what_the_driver_reported` | A row's time may be as wrong as a pause of the process is long | Otherwise it is stricter: 0.5 s, not 1 s, and an exact position |

## As strict

- `test_copies.py` otherwise expects no apply where it expected `WITHHELD`, which was the bug, and a new test keeps `WITHHELD`. The fixtures that open the apply gate change no assertion.
- `test_search_catches_an_acknowledgement_within_one_collapse` disables only the new check, which would fire first, and matches a longer message.
- `SyncedLog` reads a log again after a recovery has replaced its entries. It counts only entries that were on the disk. As before, it never forgets a replaced one.
- `test_view_is_not_merged_while_another_tablet_has_its_deltas` drops segments to reach its state, and still asserts that it does.
- `test_restoration_without_a_recovery_excuses_no_other_version` deletes the archive, which its patch does not convert. Its assertions are the same.
- The MuJoCo stall test also recalls the swarm. No test now ends that mission without a recall.
- `fresh_process`, checksummed JSON, reserved ports and changed signatures change no assertion.

## Stricter

- Three expected failures now pass with more assertions: a depth noise of 2%, a marker's height, and acknowledgements beside two tablets (within 20 s, at two entrances).
- `test_refused_delta_loses_neither_...` checks the last view, not all views together.
- The cluster checks that nothing is applied within one collapse, the search has towers, and a finished mission is refused on one and on three hosts.

No test that passed became an expected failure.

## [The limits of a recovery](../../replication/decisions/limits-of-a-recovery.md)

- **The third argument holds.**
- **The first two hold for a scout that is out of reach,** and once it has been refused. The scout knows which history it is in, and the page does not consider asking it.
- **The fourth excludes only a certain rule.** A random epoch fails for the 32 bits of a version, which is a choice of format.
- The page names a test only for the first fault.
