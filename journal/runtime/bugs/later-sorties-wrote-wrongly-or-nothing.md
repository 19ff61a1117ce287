# A later sortie wrote its placement error, or nothing

**Found by** a trial with one tablet and two entrances, and by the independent search of incidents on real processes (seeds 402 and 404).

## The error was written

**How it showed.** A sortie from an entrance without a tablet, with an error of 0.3 m and 3 degrees, moved the map by up to 1 m. Precision fell to 0.88, and the next sortie added its own error.

**Cause.** Its checkpoint was blank, so its scouts took their poses for surveyed, while the other tablet restored the map under them.

**Fix.** The plan says whether *any* tablet has a map. The same mission's scouts then had errors of 0.04 m in the median and 0.16 m at worst.

## Nothing was written

**How it showed.** Two scouts stayed unverified for their whole sortie.

**Cause.** After 8 s without a match, a scout flew back to its entrance, which is mapped only for the first sortie. They went back and forth over 8 m of unmapped floor.

**Options.** Accepting the pose after a timeout writes the error. Taking "no placement error in the scenario" for a survey tells a node what it cannot know.

**Fix.** The tablet lists up to four free positions with mapped walls on both axes, and a scout without a match visits those, and then the first entrance.

## The restoration did not finish

With a blank checkpoint, a tablet restores 1,600 deltas of `field-demo` with their bases, 400 kB, while its radio also takes the feed and the archive of the same deltas.
With 200 s of radio time, two sorties did not suffice, and the audit named the rest.

| Change | Deltas left after two sorties |
|---|---|
| None | 24 |
| Ask first which deltas the leader lacks; batches of 4 kB, in the archive's class | 11 |
| No colour while the tablet restores; deferred views are requested every 30 s, not after each tile | 0 |

These are single runs of one seed. The last row also stopped 35 merges of views that the restored deltas covered. A tablet at each entrance avoids all of this:
without one, the first write came 24 to 63 s after the launch, instead of 5 to 8.

That still failed after many sorties, since the deltas to restore are those of all of them: the 35th of a small incident, from the entrance of a destroyed tablet, left 4,874.
Replicas can instead fetch a distant tablet's states, whose size is constant. Forced on `field-demo`, that took 156 s to the first verified pose, since each of three
members fetches 0.9 MB through one tablet's radio. So states are chosen only when the deltas are both larger and too late. The small incident's 35th
sortie then verified its poses after 56 s, and restored nothing. Untried: members that share one transfer.

That left the case of late deltas and still larger states, which textures cause. The audit was right to fail it: no byte was lost, but the map that the drones served lacked acknowledged
deltas. A sortie that starts from the latest states has them all by construction, and can only be late to write. So the comparison of sizes is gone. On `incident-demo` with one tablet,
200 s of radio time and a second sortie from the other entrance (seed 1):

| Start | Violations | Acknowledged in both sorties |
|---|---|---|
| Blank, with restored deltas | 864 | 2,763 |
| **The tablet's states** | 0 | 2,404 |

Neither resurveyed the building. Not built: an audit that excuses what a tablet could still restore. It would also excuse a restoration that never ends.

## A placement passed unconfirmed

**How it showed.** Of 135 scouts in 15 small sorties, one counted as verified after 5 s with its error of 0.5 m and 5 degrees. It was 1.2 m off when the map contradicted it, 20 s later.
The benchmark's p90 hid it; its maximum showed it.

**Cause.** A match at the odometry's own pose needed no confirmation by later frames, since after a restart that pose is the likely one. After a placement it is not. Near the entrance, the
shift and the turn can cancel, and a few frames then fit.

**Fix.** A placed scout confirms every match. Replaying those flights' first frames with 1,080 random errors of that size gave 1 wrong pose before and 0 after, at the same delay of
6 s. That is the recorded case and one other, so it shows the mechanism, not a rate. A placement without any error now takes 6 s instead of 3.

## Errors do not add up in small sorties

`incident-demo` was reduced to 12 drones, two floors of 20 x 20 m, a 32 x 24 sensor and 130 s of radio time, and given errors of 0.5 m and 5 degrees. It kept its 36 sorties.
`python -m benchmarks.incident_sorties` reads the run.

| Sorties | Verified after p50 | Error p50, p90 | Worst floor's precision at the end | Largest flash |
|---|---|---|---|---|
| 0 | | | 99.89% | 5.2 MB |
| 1 to 3 | 7 s | 0.04 to 0.05, 0.05 to 0.09 m | 99.74% | 3.0 MB |
| 17 to 19 | 7 s | 0.03 to 0.05, 0.05 to 0.09 m | 99.45% | 2.6 MB |
| 31 to 33 | 7 to 8 s | 0.03 to 0.05, 0.06 to 0.09 m | 99.19% | 3.6 MB |

The pose errors are flat. Precision still fell by 0.02 points a sortie, because [outliers passed for bars](../../model/bugs/outliers-passed-for-bars.md).

A few scouts keep an error of 0.2 to 0.3 m after a good match. In `incident-demo`, one's estimate of its yaw turned by 1 degree among fallen panels, the filter took that for drift, and the scout kept 0.25 m for the
rest of its flight. It lowered a floor's recall to 98% until the next sortie. Replaying the logged flights reproduces it:

| Change, on 76 flights | Frames over 0.15 m | Worst |
|---|---|---|
| None | 0.63% | 0.28 m |
| Every read of a tile corrects the landmarks, not only the first | 0.62% | 0.25 m |
| If the odometry is declared exact, 2% of the yaw rate's prior | 0.27% | 0.28 m |
| And 14% of the drift | 0 | 0.11 m |

The last row held on 95 later flights of that run (0.48% to 0, and 0.33 to 0.13 m), and changed little on six other sets. With slightly other constants, three other scouts had 0.15 to 0.22 m. It was not kept: only odometry
that is declared exact gains, which is mostly simulated, and a real one that is wrongly declared so could no longer prove its yaw drift. The cause is the association of walls, which is not traced further.

At full size, such scouts make [the errors add up](pose-errors-add-up-over-sorties.md) after all.
