# Commit at once, and acknowledge only after the spread

## Problem

A shard whose three members share a floor, or fly in one pack, can lose every copy in one collapse. The leader refused writes until the
members had spread, with two exits: a timeout of 45 s, and no wait at all if the landed replicas in reach allowed no spread. Both
exits acknowledged deltas that one collapse could destroy, about 9 of 9,637 in `field`. And the wait itself kept the tablet empty: in a
duplex, the first write came after 27 to 67 s.

The earlier reasoning was that the wait needs an end, because a map that never comes is worse than one that may be lost. That treats
the commit and the acknowledgement as one step. The tablet needs only the commit. The acknowledgement only permits the scout to forget.

## Options

| Option | Result |
|---|---|
| Refuse writes without a timeout | Safe, but the tablet stays empty for as long as the stairs are blocked |
| Commit, and answer `BUSY` | No change to scouts. But a tile has one write at a time, so a later collapse on that tile would never reach the tablet, and every delta is polled by itself |
| Commit, and answer `WITHHELD` (chosen) | The scout sets the delta aside with its samples, and the tile is free again |
| The leader announces the spread to waiting scouts | Not built. It needs a bounded table of scouts and still a poll for lost announcements, and only shortens a wait that delays nothing |

A scout asks about one withheld delta per shard. The interval is 4 s plus half of the time waited, at most 30 s, and the answer to any
new delta restarts it. In the test of this, no scout sends more than three queries to a shard in a minute.

The floors come from the members' confirmations, for one byte each. The old check read the mesh's directory, whose entries for flying
replicas can be a minute old, and needed a rule for which of them to believe.

## Small swarms and buildings

The first version withheld in every swarm. With two floors and three replicas, the loss of the upper replica then ended acknowledgements
for good. I tried to derive an exception from the planned stations, and then one for two copies, which would have let the timeout that
removes a member back in. The simple argument came last: withholding is useful only if the scout can write again. Among three
replicas, the loss of all copies leaves at most one, and one cannot commit. So three replicas never withhold.

From four replicas on, the planned stations keep the spread through any single loss. A double loss can end it for good. The map then
still grows, and the mission ends by its timeout.

A scout that is short of memory frees the samples of withheld deltas before it sheds unsent ones, since those have no copy at all. It
keeps about 1 kB, so that the delta still gets its outcome.

## Two restarted members

The same fault had a second form. Two restarted members waited 15 s for the third, and then elected one of themselves, although both
disks might be old. They now wait without a limit. The cost is that a power cut of the swarm beside a destroyed member needs the
operator, unless the log was sealed first. The notice of commits to one witness stays: it still exposes the case in which every
in-sync disk is old, where a short log would reuse versions.

## Measurements

`field-demo`, simulated, one run per seed:

| Seed | Usable before, s | After | Air before, MB | After | Acknowledgement p99 before, s | After |
|---|---|---|---|---|---|---|
| 1 | 55 | 50 | 8.00 | 7.72 | 13.7 | 21.0 |
| 2 | 75 | 80 | 7.77 | 7.96 | 24.2 | 33.4 |
| 3 | 60 | 45 | 7.75 | 7.83 | 13.6 | 12.2 |
| 4 | 50 | 55 | 7.32 | 8.17 | 9.5 | 14.2 |
| 5 | 60 | 65 | 7.68 | 8.28 | 12.4 | 14.1 |
| 6 | 60 | 60 | 7.02 | 7.38 | 14.7 | 11.9 |

The mean time is 60 s before and 59 s after. The mean air is 4% higher, over missions that ended 2% later, which six runs cannot tell
from noise. The wait for the spread now counts as acknowledgement latency, where it used to precede
the submission.

The duplex, simulated, seed 1, with two scouts:

| Replicas | First view on the tablet before, s | After | First acknowledgement before, s | After |
|---|---|---|---|---|
| 3 | 18 | 10 | 17 | 9 |
| 4 | 36 | 11 | 36 | 29 |

A twelve-floor tower under field conditions, one seed: usable at 225 s before and 195 s after, with 25.5 and 21.2 MB until 30 s later. Near-identical
codes differ by as much on one seed, so that shows only that there is no large cost.
