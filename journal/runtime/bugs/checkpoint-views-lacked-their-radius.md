# Views from a checkpoint showed the least error radius

**Found by** an independent test of sorties.

**How it showed.** A tablet that had missed a sortie showed 0.15 m for 27 of 32 tiles, where the other tablet showed 0.2 to 0.35 m for the same versions.

**Cause.** Only a fed view set a radius, and the feed skips the views that a tablet has from the checkpoint.

**Fix.** At its start, a tablet reads the radius from the checkpoint for each view that was stored after its last status.

**Cost.** One read of the checkpoint at the first start in a sortie. Between `tilemesh sortie` and that start, `view` still shows the earlier radii.

**Test.** `tests/missions/test_launch_metadata.py`.
