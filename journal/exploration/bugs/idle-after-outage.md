# After an outage, scouts stayed idle beside an unfinished map, and groups stayed cut off

An independent test of the mesh found three cases on real processes.

## Idle scouts stayed relays

After a minute out of range, no scout served a priority region. A search for contact ends as a relay, only a scout with work was
released from that role, and a relay gets no work.

An idle scout is now released too, after 30 s in which nobody needs it. Two conditions differ from those of a working scout. It
needs contact, since without the tablet no neighbour looks dependent and a chain of relays would dissolve. And of relays that lie
together only the lowest id stays, since after an outage all of them hear the same farther relay.

## Large gaps were ignored

Recall stayed at 0.66 to 0.74, since the tablet took gaps in over 30% of the tiles for an outage, whether or not there was one.
Now only the gaps of shards without contact wait, and they keep their two rounds. A first version measured the share among tiles
with rounds left; it then fell below 30%, and used up the rounds of the silent shards.

## A group waited for a relay with an empty battery

A drone leaves the search to any relay nearer to the entrance. Beacons now have a flag, in a spare bit, for a relay whose search is
due but which cannot fly, and others ignore such a relay. Two options were rejected without a run, since both would move relays
while merely the tablet is off: a timeout, and a flag for every empty battery.

## Tests and cost

`tests/exploration/test_outages.py` and `tests/nodes/tablet/test_gap_requests.py` have a test for each case, which failed before. The three
first cases pass on real processes, in one run each. On seeds 8101 to 8103, `field-demo` has the same times, deltas and megabytes
as before.

Not changed, and not reproduced: a minority at the entrance can miss a majority whose only link to the tablet is marginal
([contact-search.md](../decisions/contact-search.md)).
