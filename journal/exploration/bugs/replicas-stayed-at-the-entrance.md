# After a passing outage, replicas stayed at the entrance, and one floor held every copy

An independent test of the mesh found it. Five replicas on three floors were out of range for 70 s. All flew back to the entrance,
and stayed. The destruction of that floor 150 s later took all 560 acknowledged deltas.

## Cause

A search for contact replaced the replica's station with the position where the search ended. Only a scout with work ever gave such
a station up. A replica that restarted on the ground also took its position for its station.

## Fix

A replica keeps its planned station (`exploration/station_return.py`). If it lies on another floor, has had contact for 10 s and has
the battery for the flight and another search, it flies back. The placer then spreads the members as it does after the launch.

The difficulty is to tell a passing outage from a gap that the replica must go on bridging.

| Rule | Result |
|---|---|
| Always return | Rejected: a bridge over lost floors would cut off the floors above it, again and again |
| Return if no neighbour is farther from the tablet, as scouts do | Rejected as the only rule: one farther relay would hold a whole pack at the entrance |
| Also return if the station had contact and no replica is missing, or if a replica with a higher id lies beside this one | Chosen |

A station may be out of range for good, so each attempt makes the next wait six times as long, until contact has lasted there.

Our first version restored the station but never took off, since a relay's only task was to finish a flight that it had begun.

## What stays

Writes wait at most 45 s for members on three floors, and not at all while every reachable replica has landed within two. So
between the outage and the return, or with empty batteries, one collapse can still take every copy. Holding writes would not
protect the deltas that were acknowledged earlier, since their copies fly with the replicas.

## Tests

In a simulation of the first case, the replicas had landed on their floors 29 to 40 s after the outage, and all 632 acknowledged
deltas survived. The cost is that flight.

`tests/exploration/test_station_return.py` covers outages at the launch, ending in flight and repeated, and a bridge that must stay.
