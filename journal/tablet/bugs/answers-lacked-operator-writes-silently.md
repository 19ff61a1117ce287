# Answers lacked saved markers or coordinates, and did not say so

**Found by** independent tests of the clients, of recorded incidents and of the operator's commands.

| It showed as | Cause | Fix |
|---|---|---|
| A wiped tablet gave the plan's coordinates, 226 m off, and TAK drew a victim there | `site` and `coordinates` had no guard | 503 until the first read, and the header afterwards. The bridge keeps the newest origin |
| A route ended on a hazard of a missed sortie | Only `status` had the flag | `route` and `flight-order` have it too |
| `DELETE` on a second tablet got 204, and the marker stayed | No writes counted as saved | An unknown id awaits a read that began after the request, and then gets 404 |
| `collect` left out a victim of tablet 1 | Each tablet was merged only with itself | All are merged with each other |
| `export` of a tablet that had stopped early lacked a victim | Its last record counted as the end of the run | The default is a tablet that ran to the end. Any other is compared with the rest of the directory |

**Cost:** a request with an unknown id takes up to 12 s.

**Tests:** `tests/viewer/markers/test_notices.py`.
