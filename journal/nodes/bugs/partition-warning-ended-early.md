# A cut-off warning ended in the middle of a partition

**Found by** the freshness benchmark, once, and by the exploring page's test after unrelated changes had moved its flights. Of 11
other seeds of that mission, two lost the warning 7 and 10 s before the partition ended, and showed all tiles as current.

**Cause.** The tablet took two timely positions on a floor as proof of contact. Scouts on the cut-off floor still report to the
replicas there. Those fly down to regain contact and deliver what they have heard, so two replicas deliver two positions.

**Fix.** A relay flags a position as carried if it has changed floors since it heard it. Such a position ends no silence. That alone
left two more paths, each found on a further seed: a flying relay forwarded another relay's report out of the floor, and a carried
position counted as the first of two. Both are now excluded, as is a flying relay's own first report from a floor.

The changed flights then cleared the floor 10 to 13 s after the partition, against a limit of 10 s, since two positions wait for two
report intervals. A scout on a task now reports twice, 1 s apart, on reaching a floor, and its gateway forwards that at once. Doing so
for every scout was rejected unmeasured, for its traffic during a launch.

**Result.** The four seeds that had shown a gap or a late end have no gap. One clears after 11 s. Still open: a floor that all drones
have left clears only when a scout has flown there. No message can show that a radio path works without a node at its end.

**Cost.** On two `field-demo` seeds, the upper floors counted as heard 3 to 6 s later.

**Tests.** `test_positions_that_a_relay_carries_out_of_a_floor_prove_no_contact` in `tests/nodes/tablet/test_contacts.py`, and
`test_relay_flags_the_states_that_it_has_carried_to_another_floor` in `tests/nodes/tablet/test_position_reports.py`.

## Two carried positions within the interval

The flag described above no longer exists. After flights changed, the exploring page's floor 1 cleared at 93 s, 2 s before the end of its partition. A trace of each report showed
two replicas that flew down and delivered, at 83 and 92 s, positions of one scout from 80.0 and 86.1 s. They were 6.1 s apart, so they
counted as two in a row, although both were carried. The interval between positions says nothing of how they arrived.

A report now ends no silence if the tablet has not heard its relay for half of the silence timeout. The relay's next report holds only
positions that it received in contact. Nodes send the same as before. No other option was tried.
