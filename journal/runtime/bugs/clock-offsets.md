# A host whose clock was ahead of the air's saved nothing

**Found by** two independent tests of the core, on real processes.

**How it showed.** With the clock of the tablet's host 10 s slow, no delta was acknowledged in a whole mission. The only
message was "the host could not keep up".

**Cause.** Each host derived its mission time from its own system clock, once. The air stamps a frame with its host's time, the
receiver subtracts that from its own, and the mesh drops beacons older than 8 s.

The same mistake had two twins. A tile orders evidence by its observers' mission times, so a floor seen by a host two minutes
ahead would have outranked a hole seen a minute later by another. And `time.monotonic` omits a sleep, so a laptop that slept
stayed behind for good.

## Options

| Option | Result |
|---|---|
| Shift each frame's time by the offset | Not built: it ends the stall, but leaves the order of evidence wrong, and hosts end the mission at different times |
| Before the launch, take the time of the air's host | Built and dropped. With that host's clock 240 s slow, the test waited 240 s for the launch. A tablet without a real-time clock would never launch |
| Every host takes the largest time | Not built: one clock that is 20 minutes fast would end the mission for all |
| A starting host takes the others' time, and a started one only skips forward | Chosen |

**Fix.** Every message between hosts carries a clock reading (`runtime/deployment/shared_clock.py`). A reading is never ahead of
its sender, so taking the maximum cannot run away. A host first waits up to 2 s for a reading, unless its launch is within
10 s, and never starts below the last time in its own nodes' telemetry.

Two wrong steps: the air's host at first took its own reply for another host's reading, and so never waited. And a lower bound
of the last record plus the telemetry interval made all hosts skip 1.4 s after a quick restart.

An independent test found a third: a host whose clock was before the launch did not wait, so a replaced tablet booted at second 0
and used marker ids again.

**Cost.** About 11 bytes in each message between hosts, and none on the radio. A host that restarts while no other answers starts
2 s later. The protocol between hosts changed, so all need the same release, as before.

**A fast host that started first.** It began at its clock's time, and all others skipped to that. A host with the planned disks and no records now starts at 0 if no other answers, so
the others miss only time that has passed. A replacement still trusts its clock: at second 0 its tablet would count as the launch's first. With a clock 240 s fast, all hosts were past
240 s before, and are now within the seconds that the test has taken.

**What remains.** A host with a fast clock that restarts, or replaces another, while no other answers makes the others skip forward when they meet. That
costs mission time, as a pause of all hosts would, and it happens even after the clock is corrected, since the host's records then lie
in the future. We kept that: letting the others stay behind could date new evidence before stored evidence. [A clock past the
mission's end](clock-past-the-end-refused.md) was fixed later. Drivers of real hardware supply their own time since launch.

**Test.** `tests/runtime/test_clock_offsets.py`, with offsets of 240 s in both directions. Its cases of a wrong clock and of a sleep
failed before the fix, and the case of a restart failed on the first wrong step. The two first cases pass on real processes.
