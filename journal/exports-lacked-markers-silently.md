# Exports lacked markers, or held an earlier map, without saying so

**Found by** independent tests of the operator's tools and of the exported files.

| Symptom | Cause | Fix |
|---|---|---|
| A tablet that was replaced with `--no-viewer` exported no victim | Only the page's thread stored the records that the replicas returned | `node` and `run_node` run that exchange without a page too |
| With a damaged markers' file, only the PDF warned | The metadata had no such field | `may_lack_markers`, and a warning of `export` |
| After a rollback, `--at-s 145` wrote the map of 85 s under the time 145 s | The export took the last record, however old | `last_record_s` if that is over 5 s old, and a warning of `export` |

**Cost.** None. Both keys are absent otherwise.

**Tests.** `test_tablet_without_a_page_stores_the_fetched_markers` and `test_export_says_what_it_may_lack` in `tests/viewer/test_unverified_restart.py`.

The same test saved a marker at a height of 1e39 m, which put `Infinity` into a GLB. Its coordinates now have the bounds of all others
(`test_height_that_no_export_can_hold_is_refused`).
