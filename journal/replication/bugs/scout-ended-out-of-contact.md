# An exploring scout was out of contact when its sensor stopped, and never delivered

**Found by** the fault search, once it required progress in every case.

**How it showed.** With three replicas in ten floors and no fault, a scout explored the upper floors alone. At `duration_s` it
could no longer fly, and held up to 70,000 samples until the run timed out.

**Cause.** A scout turned back for its battery and its memory, but did not know when its sensor would stop.

**Fix.** `MissionPlan.duration_s` tells it. A node takes the value from its scenario, so earlier plans have it too.

- A scout without an uplink returns in time, with the same reserve as for its battery.
- In the last 15 s a weak or silent link counts as none, since it takes 12 s to time out. No scout takes off or stops relaying.
- It lands 5 s before the end. A replica does not start a flight back to its station that it cannot finish.

| Variant | Missions of 24 with a scout out of contact and a backlog |
|---|---|
| Before | 17 |
| Return in time, and only strong links in the last 15 s | 4 |
| Also no take-off, no release of a relay, and the early landing | 0 |

The missions have 2 to 4 scouts and last 76 to 129 s. The four that remained were scouts that took off or climbed in the last
seconds, and probably one whose relay left. The same seeds guided the fix.

Other changes then shifted one seed into a further case: a scout that was to relay sought a landing site on a marginal link until
the end. The rules now hold for every scout in flight, and 18 of 18 missions end in contact.

**Cost.** These short missions observe about 5% fewer samples. Default missions finish exploring long before `duration_s`.
A relay that is destroyed in the last seconds can still leave a scout cut off.

**Test.** `tests/faults/test_disconnected_scout.py`, an expected failure before.
