# "Cut off" outlasted a partition by more than 10 s

**Found by** the exploring page's test, which failed after unrelated changes had moved its flights. That exact flight could not be
repeated. On 20 seeds of its mission the limit held, but by chance: in two the warning ended in the last two seconds allowed.

**Causes,** from each drone's activity and height by second:

1. The floor's replicas flew down to search, and its idle scouts followed as soon as they heard no relay. So the floor emptied about
   when the partition of 50 s ended, and a replica flies back only after 10 s of contact.
2. Where scouts had stayed, their gateway was on another floor. The tablet then needs two positions in a row, and each waited for the
   scout's and the gateway's interval. With six scouts on the floor, that took 9 s.

**Fix.** An idle scout that has lost contact together with a landed relay stays on the ground for 60 s. And a scout whose route to the
tablet returns after 8 s or more, through another floor, sends two urgent positions. Sending the tablet's probe earlier was rejected
without a run: it would drain one scout after another into a floor that is still cut off.

**Result.** On the same 20 seeds, flown with an [experimental camera motion](drones-hit-bars-and-corners.md), the warning outlasted the partition by over 5 s in 2 instead of 7. The worst seed did not improve:
10 s, against 9 s before. With the usual camera motion, six of those seven seeds took 3 to 7 s, against 6 to 9 s.
The cost is that such an idle scout delivers its samples, or helps to close a gap, up to 60 s later.

**Still open.** A floor can still empty, if no scout is idle there or the partition is longer. The tablet then receives the same frames
whether or not the radio has healed, so no rule can clear the warning before a drone is there.

**Tests.** `test_idle_scout_stays_on_a_cut_off_floor_after_its_relay_has_left` in `tests/exploration/test_contact.py`, and
`test_scout_without_a_relay_on_its_floor_proves_contact_right_after_a_partition` in `tests/nodes/tablet/test_position_reports.py`.
