# Groups of relays that share only a marginal link to the tablet stay apart

**Found by** reasoning about the [search for contact](../decisions/contact-search.md), with no case. It has now been reproduced: five replicas on
five floors, with shadowing, lose the one on floor 1. In 3 of 40 seeds, all had come to rest in two groups 120 s later.

**Cause.** The relay on floor 2 heard the tablet, at 29 to 40 m of a range of 40, and had routes to most replicas, so it stayed. The
relay of floor 0 flew to the entrance, where its search ends, and did not hear floor 2 from there. The tablet forwards nothing.

**Tried, and not adopted.** While any replica is unreachable, a relay does not count a direct link to the tablet beyond 65% of the
range as contact, and searches until it is within 50%.

| Variant | Apart after 120 s, of 40 | Defect |
|---|---|---|
| Unchanged | 4, of which one still moved | |
| The rule | 1, with other camera motion | A destroyed replica stays unreachable. In seed 3 a relay searched and flew back every 28 s, and the chain had not settled after 600 s |
| The rule, once for each fall in the number of reachable replicas | 3 | The relay's descent cuts off those above it, and replicas that fly back to their floors reopen the gap. Seed 3 did not stay at rest and joined from 200 s on |

The bug is open. A fix must also keep the moved relays from returning to their stations.

**Test.** `test_majority_with_a_marginal_link_to_the_tablet_joins_the_minority` in `tests/exploration/test_contact.py`, an expected failure where floor 2 does not hear the entrance. The test sets those two links, so it depends on no landing site.
