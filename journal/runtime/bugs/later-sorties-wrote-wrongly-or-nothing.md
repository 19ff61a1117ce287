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

## Errors do not add up
