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

**A fast host that restarted alone** still made the others skip forward when they met, and its records kept that time for good. Letting the others stay behind could date new evidence before
stored evidence, so the records must never be ahead in the first place. A host now stores its uptime beside the mission time, and continues from that. After a reboot, or as a replacement, it starts at its last record, unless a running
host answers. A replacement at second 0 is harmless by now: only a disk with the planned votes counts as the launch's first. The expected failure that built a clock from records in the future became a test on real processes.

**`tilemesh sortie` after a reboot** took the outage from the system clock. Too fast, and a sortie that was still on counted as ended, so two would have had open logs. Too slow, and every age was too small.
No clock spans a reboot, so the command now refuses without `--off-for`. A tablet that resumes alone after a reboot cannot refuse, since it must come back after a power cut. It only logged a warning, and now marks the ages as unknown on its page.
A tablet that takes its time from that one does not learn of it.

[A clock past the
mission's end](clock-past-the-end-refused.md) was fixed later. Drivers of real hardware supply their own time since launch.

**Test.** `tests/runtime/hosts/test_clock_offsets.py`, with offsets of 240 s in both directions. Its cases of a wrong clock and of a sleep
failed before the fix, and the case of a restart failed on the first wrong step. The two first cases pass on real processes.
