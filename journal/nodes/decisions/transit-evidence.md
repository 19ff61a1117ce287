# Shed evidence from transit before it forces writes

All figures are of `field`, simulated, one run each.

## The problem

After the fixes of lost data and wrong answers, `field` was late although none of them had cost time on `field-demo` or on a twelve-floor tower.
Seed 2701 was usable at 280 s, against 195 s at dc459b5, and three further seeds were not usable at 230 s.

## Wrong guesses

| Suspect | Why not |
|---|---|
| Routes of limited scope | With full tables, three seeds had the same bytes (34 to 36 MB) and coverage at 170 s |
| The pushed feed | Its bytes were unchanged, and the top floor's views came after 13 s instead of 38 s. It was not ablated |
| An early permit, which would release colour and verdicts | A replay showed that it came only at 283 s |

## The cause

The scouts' telemetry showed it. By 100 s, the mean scout is at its memory limit with 130 pending tiles, most of them seen on the climb through
other scouts' floors. A scout that is low on memory stops waiting, and writes everything, also to shards many hops below.

| Mean scout, or the swarm, at 140 s | dc459b5, seed 1203 | After the fixes, seed 2701 |
|---|---|---|
| Buffered samples | 252,000 | 231,000 |
| Deltas submitted | 3,636 | 5,150 |
| Reads | 4,668 | 7,171 |

The fixes had each taken a little memory: up to 180 kB for floor verification, wider observation times, sightings, and samples whose
acknowledgements are withheld. So the flush began earlier and for more scouts. The cheap missions did not show it.

## Options

| Option | Result |
|---|---|
| Ignore frames in transit, as a prototype did | Not built. It would also miss a person or a collapse that only a passing scout sees |
| Keep no verification evidence while a large site's map grows | Done. Those frames had verified about 1% of the floor |
| Shed transit buffers, oldest first, before caches go and before memory counts as low | Done. Contradictions, backlogs and refused deltas stay, and markings are stored apart |

The scouts of those floors survey the same surface anyway, since frames in transit count as no coverage. The two changes were measured only together.

| Seed | Usable, s: dc459b5; before; after | MB until usable: dc459b5; after | Acknowledgement p99, s: dc459b5; after |
|---|---|---|---|
| 2702 | 285; over 230; 215 | 73.8; 41.2 | 27; 11 |
| 2706 | 210; over 230; 210 | 40.8; 38.9 | 11; 10 |
| 2707 | 220; over 230; 225 | 44.0; 42.0 | 9; 11 |

## The cost

About 30 million samples are shed in a mission, a fifth of those observed, and the report says so. `final_recall` about 30 s after the map was usable is 0.978 to
0.981, against 0.983 on another seed at dc459b5, and a limit of 0.97. Surface that only a passing scout sees may now stay unmapped, and is then
listed as an unseen space.
