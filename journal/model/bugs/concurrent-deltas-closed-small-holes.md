# New holes stayed closed after concurrent writes, flat frames, late reads or on a blank base

**Found by** a developer's search for the twins of [fallen floor that stayed walkable](fallen-floor-stayed-walkable.md).
Each figure is of seeded decks that no tuning used, half of them with a noisy sensor.

| How it showed | Before | After |
|---|---|---|
| An older delta on the same base closed a hole of 0.5 to 1.4 m, in either order | 32 of 40 | 0 of 40 |
| Three frames from 0.25 to 0.6 m above a fallen deck left some of its central 6 m² | 39 of 40, mean 2.75 m² | 4 of 40, mean 0.6 m² |
| With `merge.base = "blank"`, a fallen deck stayed | 16.5 m² | 0.02 m² |
| A late read retracted nothing of a new hole of 0.5 m | 3 of 60 | 1 of 60 |

**Concurrent deltas.** The scout that saw the hole had no floor in its base to retract, and the other had no hole in its base to
respect. Where rays have ended below a floor, the scout now fills the gaps nearby with imaginary patches, and lets its frames and
crossings vote on them. The delta names those that would be retracted. The replica removes older floor there, and refuses older floor
that comes later.

The first version named every enclosed gap near such a ray, without votes. It passed all tests, and the missions' scores hid its cost:
replaying two runs of `field-demo` with and without it showed that it had removed 66 and 83 patches from the middle of true floors.
With votes, two runs lose 4 and 3.

**Flat frames.** A patch that is seen edge-on gets a vote only in cells that are known to have changed, and each frame extended those
by about a metre. At a read, the held frames now vote again while the changed cells grow, up to 32 frames in all. A lower limit on the
angle was not built, since it would retract standing sheets anywhere.

**Blank base.** Its patches have no distance, so no ray voted on them. A level one is now missed if it would be in open air at the
bottom, the middle and the top of its site. At first that took up to 7 patches from a standing ramp, with the camera in its plane.
The rays must now be twice as steep as for other patches. Walls are still not retracted on such a base, and small holes were not tried.

**Late reads.** Noise puts samples of a hole's wall on the floor's plane, where they cancel crossings. Those buffered samples keep
their votes, so one with enough drops now extends the crossings of the next column. The mean count of retracted patches rose from 2.9
to 3.3. A hole with evidence against one patch only stays closed; a single crossed patch is too often an overhanging edge.

**Cost.** In `field-demo`, 4 to 6% of the deltas name a hole, and the merge of each builds one view.
[Missions](../../nodes/bugs/signs-never-reached-the-tablet.md#result-and-cost) were flown with these changes.

**Tests.** `tests/model/test_late_reads.py`, with two expected failures for what remains.
