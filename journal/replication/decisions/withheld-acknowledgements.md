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

## The tablet's archive as the distant copy

Both rules above were wrong in the end. A later launch can bring replicas to a swarm of three. And after most collapses in a low building, the survivors
lie on one floor, so acknowledgements never came again, as in five collapses of the independent check.

| Option | Result |
|---|---|
| Acknowledge if no replica in reach allows a spread | A silent replica may only be cut off. It is the exit that this design removed |
| Fly a landed replica to another floor | Needs a battery, a sensor and a way up, just after a collapse. Not built |
| Count the tablet's view as a copy | A view is lossy, and says nothing of single deltas |
| Count the tablet's archive (chosen) | The entry itself, synced on a disk outside the building |

A tablet now fetches the log of any shard that has withheld for 5 s, and the leader acknowledges what a tablet has synced. So the exception for three
replicas is gone, and only a swarm with neither a spread nor a tablet withholds for good. The leader keeps the archive's term with its index, since a
recovery can replace the entry.

That broke an assumption of the scouts: an answer to a new delta no longer says anything of the older ones. So it no longer postpones the query, which is
now about the oldest delta.

A recovery within the same launch does not read the archive. If a second collapse takes all replicas' copies, the delta is in the archive, and its surface in
the tablet's view, which the recovery merges.

**The notice lingered** for two reasons. A leader learns floors only from replies, and an idle shard asks for none, so it missed that a member had flown on. It now
asks every 8 s while it withholds. And the tablet kept the last status of a shard that had fallen silent.

## A building of one floor

The rule for the spread took a collapse to destroy at most half of the floors, so one floor had no such fault, and three copies on it were acknowledged. Destroying its drones then lost acknowledged deltas.

| Option | Result |
|---|---|
| Spread the copies by horizontal distance | Not built. The `collapse` fault destroys no drone, and `destroy` with `floors` takes the whole floor, so no distance is safe. Nothing bounds the span of a real roof either |
| Archive in spare air time, as with a radio time | p99 of 70 s, and 371 of 857 deltas unanswered at 90 s |
| Archive with priority, and let the scouts ask | p50 10.5 s, p99 29 s |
| The leader acknowledges unasked, once the archive has the entry | p50 10.2 s, p99 52 s: no gain, because of the bug below |
| The same, and the tablet returns to the leader (chosen) | p50 5.9 s, p99 12 s |

Those are one run each, on the small site below. **The bug** was older: a tablet kept fetching from whichever replica had last sent entries. A follower of a busy shard always has more, so its leader never learnt what was
archived. In one trace, two of three leaders knew of no archived entry after 28 s, while the tablet had nearly all. A follower's reply now names its leader. That also applies with a radio time, where its gain is unmeasured.

A tablet asks only the shards whose leaders it hears. Requests to dormant shards had backed off so far that their first deltas waited 4 s longer.

`field-demo` with `building.floors = 1` and no faults, simulated for 90 s, before and after:

| Site, drones, seed | Usable, s | Air until then, MB | Acknowledgements, p50, s | p99, s | Fullest drone, MiB |
|---|---|---|---|---|---|
| 40 x 40 m, 16, seed 1, used for tuning | 50, 45 | 0.80, 0.94 | 1.9, 5.9 | 8, 12 | 1.93, 1.94 |
| The same, seed 2 | 50, 50 | 0.87, 1.06 | 2.4, 6.1 | 10, 17 | 1.93, 1.93 |
| The same, seed 3 | 50, 50 | 0.96, 1.13 | 2.6, 6.5 | 10, 21 | 1.93, 1.93 |
| 80 x 80 m, 40, seed 1, used for tuning | 90, 90 | 4.68, 5.24 | 2.8, 12.6 | 30, 43 | 1.93, 1.93 |

No scout shed a sample. A hall of `field`'s size is unflown.

The tablet receives every delta besides the views, which is the cost. What limits the latency is one segment of 1.5 kB per shard and round trip, about 10 entries a second. Larger segments are untried.

## A version that was read could vanish

Readers saw a withheld delta. If a collapse then took its copies, no log had that version.

A first patch let a leader apply only what is spread or archived. `field-demo`, simulated, one run each, without and with it:

| Case | Usable, s | Acknowledged | Refused |
|---|---|---|---|
| As packaged, for 90 s | 60, 60 | 1,517, 1,357 | 2, 15 |
| One floor, for 90 s | 35, 40 | 888, 944 | 1, 25 |
| One floor, the tablet out of range from 10 to 110 s, for 150 s | 120, 130 | 935, 689 | 0, 65 |

No scout shed a sample in the last case. That is a smaller cost than I had expected. My first patch also held back a leader's first, empty entry, and then nothing was ever written.

It did not cover followers or a new leader. [The finished change](../bugs/collapse-took-a-version-that-was-read.md) does, and replaces the patch.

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
