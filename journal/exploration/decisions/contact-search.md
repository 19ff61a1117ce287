# Finding the way back to the tablet

In a winding corridor whose walls block the radio, the scouts had seen everything at 64 s, and the
tablet got it at 430 s, when their batteries ended.

## Causes

- A search flew toward the last uplink along the sector field, which is optimistic about walls. It
  pressed against them, timed out, and waited four times as long for the next attempt.
- Only a drone whose last uplink had fallen silent searched. One that had still heard it 20 s after
  losing its route never searched again, even when that uplink left.
- Replicas on the way to their stations never turned back.

## Design

| Question | Answer | Tried and failed |
|---|---|---|
| Which way? | The drone's own trail, to its earliest point in reach, which skips loops. 4.8 kB | |
| Who goes? | A drone that has no uplink and hears no relay nearer to the entrance. That order has no cycles, and nobody moves while only the tablet is off | |
| When does a search end? | In contact, at a landed relay that the drone had passed or that is on another floor, or at the entrance | At any nearer relay: in a maze that one can be farther along the way, and two relays chased each other. Within 4 m of the entrance: drones stopped behind the wall next to it, for good |
| When is it given up? | Only by a working scout that hears nobody and is back before its last contact, since its radio may be dead | After the straight distance to that contact: scouts flew back and forth for 100 s |
| Who stays as a relay? | Whoever regains a relay that it had passed before, which marks the edge of a wall | Nobody within 4 m, then 2 m, of another relay: behind an opaque corner 1.2 m decides |

## Result

The corridor's whole mission is usable at 165 s instead of 430 s (one seed). The scouts have seen it
at 94 s instead of 64 s, since some turn back early to relay. Line-of-sight links would need about
six relays there, and ten drones do not build that chain: most data is carried.

With the replicas of two floors of a tower destroyed, the top had a lasting path to the tablet again
after 38, 44, 52 and 82 s (four seeds). The slow cases have a link across the gap that comes and goes.
Letting a landed relay's short outages add up changed none of the four, and was dropped.

## Groups that share only the tablet

The tablet forwards nothing. The first fix for that covered one relay that heard no other. In an 80 m
hall whose middle replicas were destroyed, two pairs of relays each heard the tablet and stayed apart
for good. Now the tablet counts as contact only for a relay with routes to more than half of all
replicas, which at most one group has, and for a scout that hears a relay.

- Such a minority still accepts an uplink through a relay nearer to the entrance. Otherwise the
  survivors of a swarm that has lost half of its replicas would never come to rest.
- "The tablet is off" needs a frame from it after the landing. A neighbour entry from the last metres
  of flight used to count.
- Rejected: the tablet could tell its neighbours how many replicas it reaches. That is exact, but
  needs a message, and fails while the tablet is off. With the majority rule, a minority that has
  reached the entrance can still miss a majority whose only link to the tablet is marginal.

## Stalled shards in random missions

Seeds 709, 723, 724 and 727 were reported with replicas out of contact. Placement is not the cause. In
new runs, of which 724 passed, every surviving relay ended with at least three neighbours in true
radio range, the tablet included. The longest link of the minimum spanning tree was 80, 63, 48 and 45%
of the range. In 723 and 727, all replicas had landed by 38 s and never moved.
[slow-links.md](../../replication/decisions/slow-links.md) has the causes.
