# In small rooms, a scout with exact poses was lost for good

**Found by** an independent test of the inputs. In the sample duplex, with default settings, one scout was lost from 29 s on and wrote
none of its 1.4 million samples. The map never became usable.

**Cause.** [The turn check](../decisions/small-turns.md) projects a chord of an earlier wall into the new frame, and takes the readings there for the
same wall if their depths are within 30%. From another room they are not. In the duplex the camera was behind the wall. In two
generated homes the rays ended on the ceiling, where a row of pixels is as straight as on a wall, at 12 degrees to it.

**Fix.** A chord counts only from its front, and only if the readings form a vertical surface too.

| 207 cached flights in the duplex, homes and garages | False alarms of the turn check | Turns of 8 degrees noticed | Of 20 degrees |
|---|---|---|---|
| Before | 3 | 174 | 205 |
| Only from the front | 2 | 173 | 205 |
| And only vertical readings | 0 | 169 | 205 |

The same flights guided the fix. The first case is now usable after 55 s, with a recall of 0.997.

**Not fixed.** The alarm never ended, because the search for the pose found too few mapped walls. That stays on the safe side, and is
why any false alarm is dear. Letting pairs of frames without a turn outvote the others was not tried, since those pairs did not span the same times.

**Tests.** The first two in `tests/localization/test_false_alarms.py`, which failed before.
