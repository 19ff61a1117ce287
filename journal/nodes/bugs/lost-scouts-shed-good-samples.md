# Lost scouts shed good samples while they had memory

An independent check of run histories found samples shed with free memory. In a mission with a collapse and exact poses, scouts
shed 76,799 samples, and `backlog_recall` was 0.53.

## Cause

After one "wrong motion", which a collapse can imitate, a scout shed each tile that came due. And a shift of its pose dropped
every buffer, also those from minutes before the error.

## Fix

A scout keeps all samples until a second wrong motion or a shift. A shift sheds only the tiles seen since 20 s before the wrong
motion. If a conflict with the map made the scout lost, nothing dates the error, so a shift still sheds everything.

That mission sheds nothing now, with a `backlog_recall` of 0.975.

The risk is an error that ends by itself without a second wrong motion being noticed: its samples are then written. It was not
measured. Keeping samples after any number of wrong motions would write those of every such error.

`tests/nodes/scout/test_sample_delivery.py` shows both cases.
