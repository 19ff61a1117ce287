# Pose errors add up after about 20 sorties

**Found by** the first long run of `incident-demo`; [the manual](../../../docs/incidents.md#measurements) has its figures. **Not fixed.**

**How it showed.** For 22 sorties, the pose errors were flat, and the false surface was 18 to 45 m² wherever it was measured after the collapse. Sortie 22 left 50 m², sortie 26 left 140 m², sortie 27 repaired that to 82 m², and sortie 28 left 145 m².
In each of sorties 26 and 28, 8 of 19 scouts were over 0.18 m off, against at most two in any sortie up to 21. All the bad sorties started from entrance 0. Sortie 26 announced 21 m² of false change.

**Cause.** It is a feedback through the map.

1. Now and then a scout [keeps an error of 0.2 to 0.3 m](later-sorties-wrote-wrongly-or-nothing.md#errors-do-not-add-up-in-small-sorties), and writes a copy of a wall.
2. Rays that end on the true wall often end too near the copy to retract it. The mapped area grew from 4,890 to 6,030 m², partly by new surface, and the part that is 0.1 to 0.15 m off from 108 to 572 m².
3. A later match has no rule for which copy is the older or the better supported. So more scouts are off, and write more copies.

Replaying the logged flights against an earlier checkpoint shows the third step:

| Flights | Frames over 0.15 m, on their own map | On the map of sortie 4 | On their own, with a rigid model of exact odometry |
|---|---|---|---|
| Sortie 26 | 15.9% | 3.7% | 10.1% |
| Sortie 28 | 4.7% | 2.2% | 7.9% |

**Wrong guess:** that 36 small sorties with flat errors had settled this. They had half the drones, a fifth of the radio time and no collapse. The first 19 sorties of this run looked settled too.
The run preceded the fixes of [thin outliers](../../model/bugs/outliers-passed-for-bars.md) and of unconfirmed placements. Neither addresses the copies.

**Untried.** Matching against the first sortie's surface wherever that still stands, which would open the loop. Refusing a later sortie's new surface within its error radius of a parallel mapped one.

## The cost of the run

The estimate had been 7 CPU hours. A sortie took 3.4 minutes on an idle host and 4 to 7 on a loaded one, with about 1.5 cores busy: the workers meet every 20 ms, and the heavy steps, such as a replica's coding of a textured view,
seldom coincide. Nine or 13 workers were not noticeably faster than four. The gap between two sorties costs about 13 s. A quarter of the workers' time went to the appearance codec, most of it to test whether a view fits a payload.
