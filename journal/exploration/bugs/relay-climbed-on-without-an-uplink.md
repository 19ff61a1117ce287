# A relay climbed on without an uplink until its sensor stopped

**Found by** `python -m testbed.faults.search --tall --seeds 7102`.

**Cause.** A drone leaves the search for contact to any relay that it hears nearer to the entrance. A deploying relay heard one that was itself in flight, and climbed on for 60 s. When that one had left, too little time remained to fly back.

**Partial fix.** Once the remaining flight time only just covers the way to where it last had an uplink, a flying relay counts only landed neighbours.

**Still open,** although that seed has passed since other changes altered its flights. A cut-off pack turns back one relay at a time, 25 to 35 s apart. Its first relay lost the uplink at 72 s, landed at 102 s before the new rule's delay had passed, and searched from 142 s.
It descends stairs at 0.15 m/s, and its sensor stops at 170 s. Untried: applying the rule to landed relays too, and adding a link's length to the reserve, since the gap lies behind the last uplink. A pack that always
turned back together would risk the climb of `field` at each lapse of its routes.

**Test.** `test_relay_turns_back_in_time_although_a_relay_without_an_uplink_flies_behind_it` in `tests/exploration/test_contact.py`.
