# Observation times have 24 bits, and pay for the third byte only after 18 hours

**Problem.** Times were 16-bit seconds, and saturated at 65,535 s although a mission could last 86,400 s. After that all evidence tied, so free
space beat any surface, and the tablet reported "no scout for 674 s" just after a visit. A trial with a late mission clock found it. An incident
lasts days.

**Options.**

| Option | Cost |
|---|---|
| Coarser ticks (10 s) | Evidence near a collapse ties ten times as often |
| 16 bits that wrap, compared with the present | Evidence over 9 hours old looks new, and a later sortie is exactly that |
| An origin per tile, with old ticks clamped | Loses the order among old evidence, which a late backlog needs |
| 32 bits in every state | 3,840 bytes more for each state that a replica caches, from the first second |
| A plane of third bytes, present only if one is set (chosen) | Nothing for 18 hours, then 1,920 bytes a state |

**The air.** Deltas and the feed code times as MessagePack integers, each as the change from the previous one, so the format did not change. After
18 hours the first time of a section takes 2 bytes more. States of earlier releases have no third bytes, and keep their digests.

**Scouts** hold 32-bit ticks: an open buffer's patch grows from 16 to 18 bytes, and its free cells from 768 to 1,536. Packed buffers are deflated
by byte plane, so constant planes cost little. An origin per scout would have saved that, but a scout that runs for over 18 hours would need a
rebase of every buffer.

That had two costs which I did not foresee, and a test of a scout's memory found both. The free cells were deflated as words, not by plane, so a
backlog that had just fitted shed 39 samples. And more buffers exceeded 16 kB, at which zlib grows its output by 64 kB, so the transient memory
passed its 250 kB by 13 kB. Cells are now packed by plane too, and unpacking passes the exact size.

**Also found.** Claims on sectors carried their expiry in 16 bits and saturated too, so after 18 hours every claim had expired and scouts did
not avoid each other's sectors. A claim lives 35 s, so it now carries the low 16 bits, and the receiver takes the nearest such time.
A table of 32-bit times exceeded its memory limit at 4,000 drones (104 kB), so it keeps 16-bit offsets from an origin that advances.

**Tests.** `test_evidence_is_ordered_for_a_week`, and `test_merge_does_not_depend_on_the_origin_of_time`, which merges the same frames early and
late and requires identical geometry, in `tests/model/test_observation_times.py`. `tests/missions/test_mission_time.py` flies at 19 hours and at 7 days.
