# Joined scouts dropped what they had seen while no log was open

**Found by** a review of the manual's limits.

**How it showed.** Scouts that had joined a sortie flew on for about 90 s after its logs had closed, and then restarted for their own logs. Three scouts each held 55 to 80 m2 of unsaved surface at that restart.
All of it counted as `lost_in_crash`, with no fault.

**Cause.** The restart was a new boot, although the drone stays on.

**Fix.** At the orderly end before a handover, the scout packs its pending samples and those of its unsent deltas, if their pose was verified. The next boot takes them as backlog, and reads each tile before it writes,
so samples that the map has by then are dropped as redundant. `run` and `simulate` pass them in a file that stands for the drone's memory: the boot deletes it, and so does a crash in between. A sortie on hardware has no such restart.

Two floors of 32 x 24 m, with 7 drones at 0 s and 8 at 108 s and a radio time of 160 s. Simulated, one run each, without the fix and with its first version, which [also kept sent deltas](handover-counted-a-delta-twice.md):

| Case | `final_recall` | `lost_in_crash`, samples | `precision_min` |
|---|---|---|---|
| Seed 1 | 0.68, 0.85 | 26,225, 4,650 | 0.997, 0.997 |
| Seed 2, with drift, 32 x 24 pixels and a collapse at 100 s | 0.80, 0.83 | 55,516, 39,568 | 0.90, 0.93 |

**What remains.** Neither mission reaches the limit of 0.97. Their scouts also hold unsaved samples when their own radios stop; the rest was not traced.
Textures, verified floor, searched floor and the samples of a delta that was sent and never answered are not kept. A kept tile that the new boot sees from a pose that then proves wrong is shed whole.
Scouts whose sortie has no logs of its own still lose what the earlier sortie's logs have not taken.

**Test.** `test_joined_scouts_save_what_they_saw_while_no_log_was_open` in `tests/missions/test_overlapping_sorties.py`.
