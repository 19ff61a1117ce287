# A relay climbed on without an uplink until its sensor stopped

**Found by** `python -m testbed.faults.search --tall --seeds 7102`.

**Cause.** A drone leaves the search for contact to any relay that it hears nearer to the entrance. A deploying relay heard one that was itself in flight, and climbed on for 60 s. When that one had left, too little time remained to fly back.

**Fix.** Once the remaining flight time only just covers the way to where it last had an uplink, a flying relay counts only landed neighbours.

**Test.** `test_relay_turns_back_in_time_although_a_relay_without_an_uplink_flies_behind_it` in `tests/exploration/test_contact.py`.
