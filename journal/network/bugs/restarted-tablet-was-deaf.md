# A restarted tablet heard no drone for a minute, or got no map for minutes

**Found by** an independent test of incidents, in which a recall arrived 67 s late.

**How it showed.** On several channels, a tablet that was off for over 12 s had no neighbour for 20 to 60 s. A further tablet that restarted while the first one's price
changed got no view for minutes. Both scripts depend on the trajectory, and passed by chance on the next commit, so the test is on bare meshes, with many seeds.

**Causes.** There were four, and the two that the report named were not enough.

1. Relays skipped the tablet's channel unless a tablet was a neighbour, even when it had asked. Its beacons counted as replays, since its logical clock starts at 0, and only its first three asked.
2. A beacon had room for one announcement, and a changed one always came first. So the old boot's announcement never reached the tablet, which could not supersede it.
   A restarted relay never learned an unchanged one either.
3. A boot draws its route number at random. If that lay about 32 ahead of the remembered one, the first relay took it as newer, and the next as older, for 45 s.
4. Two boots' announcements with one version never converged.

**Fix.** A requested channel is always answered, and a tablet asks until it hears a relay. A beacon carries every changed announcement that fits, after the one whose turn it is.
A node that hears an outdated announcement, or a request, repeats its own. Until a router has heard a relay, its beacons say that their number is arbitrary, and it then
continues from the number that the relay remembers. Equal versions are ordered by their payloads.

**What was tried.** Three tablets whose announcements change every 3 s, a chain of three relays, 30% loss, and 24 seeds for each of three radios and five outages.
The time is until every relay has the new announcement, and the last one exchanges packets with the tablet.

| Design | Medians, s | Worst, s |
|---|---|---|
| Before | 15 after an outage of 1 s; otherwise over 60 | Over 60 |
| The report's two fixes, with every fourth announcement in turn | 13 to 18 | 52 |
| All changed announcements in one beacon; relays keep a number that is ahead | 4 to 7 for the announcement | 51, and 36 for the route |
| The tablet continues the remembered number, and outdated announcements are answered | 4.3 to 8 | 20 |

One announcement for each beacon took 4.5 s a hop, which also made every tablet's price that old. Keeping the number at the relay failed because the jump was forwards.

**What remains.** 42 of those 360 returns took over 10 s. Changing prices use up the credit of early beacons, so a hop takes 2 s and each lost beacon 2 s more.

**Cost.** With several tablets, up to 10 bytes a beacon for each further changing announcement. An announcement's version has 15 bits instead of 16, so all nodes need this release.

**Test.** `tests/network/test_tablet_restart.py`. Its first form had 41 cases, of which 37 failed before.
