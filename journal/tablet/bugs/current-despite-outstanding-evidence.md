# Tiles were "current" although their evidence was still on its way

**Found by** independent tests of the clients and of the core under load. After a dropout, up to 165 of 288 tiles were current or
"not mapped yet" while they lacked evidence that was 100 s old.

| Where the evidence was | Cause | Fix |
|---|---|---|
| On a scout | A scout in contact counted as having nothing to send | Its position report has a box around its backlog, and around retractions and gains of 1 m² that are 20 s old |
| Just acknowledged | Its shard reports every 11 s | A tile that leaves a box stays stale until that report |
| On the leader | An unmeasured gain is NaN, which failed `>=` | NaN counts as outdated |
| In transit or lost | A sent view left the outdated mask | The status names the unacknowledged batches and their tiles, which count unless the tablet has those batches |
| Known before a restart | Only the time of the last contact was restored | No tile is current before this boot's first status |

A tile without a view was also "not mapped yet" where one with a view would be stale. It is now unavailable.

**Options.** A list of tiles would be exact, but a backlog has hundreds. The first version reported retractions at once. Ordinary
mapping retracts edges all the time, so on `field-demo` seed 9101, 32% of the tiles were stale from 20 to 60 s. With the delay of
20 s it is 16%. Small gains and surface seen in transit wait up to minutes by design, and are not reported. They stay a limit.

**Result.** The first case has at most 4 such tiles, and the cases of a reconnection and a restart have none.

**Cost** of all the changes to the tablet's trust together, on `field-demo`, with clean audits:

| Seed | Usable | Sent | Stale from 20 to 60 s | Stale later |
|---|---|---|---|---|
| 9101 | 55 → 55 s | 6.9 → 7.5 MB | 2.5 → 15.8% | 0.1 → 1.8% |
| 9102 | 60 → 55 s | 7.8 → 7.5 MB | 1.1 → 20.6% | 0.4 → 1.4% |

**Without the delay.** A retraction is a hazard, so it is reported at once again. In a planned mission of 32 x 24 m with a collapse at
70 s, sampled every 2 s:

| Reported at once | Trusted with a retraction on a scout | Trusted with a gain over 1 m² on a scout | Stale until 60 s, and later |
|---|---|---|---|
| Nothing | 117 of 117 | 94% | 1%, 1% |
| **Retractions** | 57 of 117 | 89% | 2%, 8% |
| Gains too | 15 of 117 | 34% | 48%, 49% |

A gain is measured against what that scout knows, which others may have mapped. The last row leaves half of a finished map stale, and
was not kept. The rest is the reports' delay. On `field-demo` seed 41, the stale share rose from 2 to 19% at 30 s, and from 22 to 25% at 120 s.

A collapse that no scout has seen leaves its tiles current, with a growing age. No node has evidence of it.

**Tests.** Those of backlogs, lost views, first statuses, restarts and retractions in `tests/viewer/freshness/test_node_faults.py`.
