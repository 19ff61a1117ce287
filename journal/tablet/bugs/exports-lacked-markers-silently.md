# Exports lacked markers, or held an earlier map, without saying so

**Found by** independent tests of the operator's tools and of the exported files.

| Symptom | Cause | Fix |
|---|---|---|
| A tablet that was replaced with `--no-viewer` exported no victim | Only the page's thread stored the records that the replicas returned | `node` and `run_node` run that exchange without a page too |
| With a damaged markers' file, only the PDF warned | The metadata had no such field | `may_lack_markers`, and a warning of `export` |
| After a rollback, `--at-s 145` wrote the map of 85 s under the time 145 s | The export took the last record, however old | `last_record_s` if that is over 5 s old, and a warning of `export` |

**Cost.** None. Both keys are absent otherwise.

**Tests.** `test_tablet_without_a_page_stores_the_fetched_markers` and `test_export_says_what_it_may_lack` in `tests/viewer/restart/test_unconfirmed_versions.py`.

The same test saved a marker at a height of 1e39 m, which put `Infinity` into a GLB. Its coordinates now have the bounds of all others
(`test_height_that_no_export_can_hold_is_refused`).

## The same mistake elsewhere

| Symptom | Cause | Fix |
|---|---|---|
| After a wipe, `--at-s` and `status?at_s=` gave an empty list of markers as complete | The markers were the present ones, and the flag that of the earlier time | The flag comes from the newest status. A download during a resume has it too |
| `export` wrote the map of a tablet that was still fetching its tiles, where a download gets 503 | Only the server checked | `may_lack_updates`, a warning and a line on the sheet |
| A damaged view left its tile out of the file, or with `--at-s` at an earlier version | The reader skipped it, and at most logged that | The same key, for the times at which that view applied |
| A tablet that started from an old disk without room omitted a hazard, on the page too. Found by an independent test of the tablet | The flag came only from the stored status, which it could not replace | A status from an earlier boot sets both flags while storage fails |
| The PDF, the PLY and `render` did not say that the records end earlier | They have no JSON metadata | A line, header comments and a warning |
| "The tablet held no surface at 70 s", although it had lost that history | One message for both cases | It names the gap |
| A stored marker with z = 1e39 put `Infinity` into a GLB | Single precision | The pin is clamped to the map |

`--at-s` still lists later markers, on purpose: they have no history, and a hazard must not vanish from a sheet. The exit code stays 0, since the
file is the best map there is. The tests are in `tests/viewer/exports/test_disclosures.py`.
