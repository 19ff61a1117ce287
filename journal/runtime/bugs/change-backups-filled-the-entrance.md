# After a collapse, the tablets' backups of the changes filled the entrance's radios

**Found by** the author, in a second sortie on a tower of eight floors with 56 drones and five tablets, seed 9701, simulated.

**How it showed.** The map was not usable 290 s after the launch. In the first 100 s, the tablets had sent 1.6 MB of register writes, which precede the feed and the deltas. All changed cells together took 10 kB.

**Cause.** Each tablet finds the same changes at its own times, so they superseded each other's registers, again after each view. Each also sent every write that it had fetched to every holder, before it had asked whether the holder had it.

**Fix.** Beside another tablet, a tablet writes a register only if that lacks a cell, at 150 B/s, and while the map changes only the directing one does. A tablet asks a holder again before it passes on a fetched write of that kind. A lone tablet writes as before.

**Result.** The tablets sent 0.14 MB in those 100 s, and tablet 0's map was usable 90 s after the launch. That is one run each, and other changes lay between them. The other tablets' maps were not scored for that sortie.
Its comparisons still kept the busiest relay in use for over 70% of the time, and 74% of its geometry deltas were acknowledged within 60 s.

**Cost.** With several tablets, a change reaches the holders later: 10 kB take about a minute. Until then, it is only on the tablets that have seen it.

**Test.** `test_tablets_in_contact_write_each_change_once_and_slowly` in `tests/viewer/test_changes.py`. No test counts the bytes of a mission.
