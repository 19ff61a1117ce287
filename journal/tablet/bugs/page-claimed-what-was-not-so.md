# The page claimed flights, ends, depths and histories that were not so

**Found by** an independent test of the page in Chromium.

| It showed as | Cause | Fix |
|---|---|---|
| On a phone, a picture stood above the next finding's buttons | Closing one row's details moved the tapped row | The row scrolls to the top, and its name and buttons stay in view |
| "Scouts will look" under a recall | The texts ignored the order | They name it, and the banner names the unconfirmed drones |
| A marker's name headed the tap's coordinates | Only the tap had any | Each marker has its own, also in the PDF |
| "The bottom of the drop" at 0.4 m in a hole of 4 m | Any surface below the rim was the bottom | It is a `ledge` if the drop is 0.5 m deeper within 1 m |
| "Mission ended" between sorties | The server knew only its own end | `GET /api/timeline` names the next sortie |
| "All is archived" beside "one collapse could destroy every copy" | Entries after a final log counted as pending | They do not |
| "No change has been found" on a wiped tablet | Nothing said where its history began | The list does, and names a tablet that has more. `view` opens that one by default |
| 2 of 519 positions of the slider lay in a sortie | It was linear in mission time | It skips the gaps |
| A marker in `view` took the slider's time | Writes sent `at_s` | They do not |
| A red notice was cut off unseen; the legend overlapped the slider, and lacked findings; labels covered a route | Layout | Errors come first, and hidden notices are counted. Labels avoid whole segments |
| An Arabic name reordered the PDF's date | The name came first | The date does |

**Tests:** `tests/viewer/page/test_claims.py`, `test_saved_choices.py` and `tests/viewer/navigation/test_measurement.py`.
