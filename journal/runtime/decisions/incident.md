# One map through an incident

## The problem

A battery lasts minutes and a task force stays for days. A search team's trial could not fly a second time into one map, add a tablet, or use a second
entrance. When the replicas stop, every log is inside the building.

## The design

The site outlives every drone, so **tablets hold its history, and drones hold one sortie's part of it.**

| Part | Rule |
|---|---|
| Archive | Each tablet pulls every shard's log. A leader stops taking deltas that it could not ship in time |
| Tablets | Each has its own feed, archive and page. None is needed for another's safety. The lowest one in contact directs the swarm |
| Sorties | Each is a swarm of its own, with new logs, in a range of epochs that no other sortie has. Its logs start from a checkpoint of one tablet's archive |
| Overlap | A sortie that launches while another's shards are open [joins those shards](overlapping-sorties.md) with its scouts. Its own logs begin afterwards |

### Why a tile never has two histories

A *history* is a sequence of versions that clients may be shown. Two things must hold: no version names two contents, and what one branch has
acknowledged is never dropped by another.

1. **Within a sortie,** consensus gives each epoch one log, and only one replica may begin a given epoch. Tablets hold no vote that matters alone: they only
   copy. By log matching, a term and an index name one entry and all before it. So an archive is a tree, adding to it commutes, and no order of replies, restarts
   or rollbacks makes two archives disagree. One can only be shorter than another.
2. **Across sorties,** the ranges of epochs are disjoint and ascending. They follow from the list of launches, not from what a tablet happens to know. A tablet
   that has missed a sortie, or a recovery, therefore cannot reuse its versions, and no reader's version falls.
3. **Two sorties never write one tile at once.** A sortie that begins logs launches after the earlier one's closing time, from which the earlier one appends nothing.
   That needs clocks that agree within the closing margin. If they do not, rule 2 still holds, and the case is that of two recoveries at once.
4. **A checkpoint may be short,** if its tablet was down at the end, or lost its disk. The logs that it lacks are then superseded logs, as after a recovery, and
   their holder offers them to the new leader. The new log is the one history, and the shorter start costs time, not data.
5. **A lost tablet** takes one copy. A leader waits for the two most advanced tablets in contact, so another has every acknowledged delta.

## The archive: options

| Option | Verdict |
|---|---|
| Acknowledge only what is archived | Never loses anything, but puts a second crossing of the building before every acknowledgement, and scouts' memory is already the limit of `field`. So it first applied only in the second half of the radio time. It [now applies throughout](../bugs/incidents-lost-acknowledged-deltas.md), without the memory |
| Leaders push, like the feed | Needs a session for each tablet and shard on a 2 MB node, and a shard without a leader ships nothing. Not built |
| **Tablets pull** | One point sets the load, a replica keeps one integer for each tablet, and a late, wiped or rolled-back tablet is the ordinary case |
| Answer `WITHHELD` near the end, but keep committing | The tablet would show versions whose entries are then lost, which no audit can verify and no checkpoint can continue. So the shard answers `BUSY` |
| Store it in the tablet's SQLite file | That file is replaced when it is damaged, since views can be fetched again. A log cannot, so it has an append-only file of its own |

The first draft shipped only committed entries. That loses an acknowledged delta when its leader dies last: the followers hold the entry, but never learn that it is
committed. Replicas without a leader now send their whole log, which the tree takes as a branch.

On `field-demo` with `radio_time_s = 200` (seed 1), the archive took 333 kB for 1,991 entries, was within 66 entries of the logs from 96 s on, and was complete 10 s
after the closing time. The map was usable at 60 s, as without it. It was legible at 135 s instead of 105 s: with so short a radio time, the archive has priority from 30 s on.

## Checkpoints: options

A tile's state deflates to 10.8 kB on `field-demo`, while its whole log of one sortie has 3 kB. The first guess was the reverse. Splitting the words into byte planes made it larger (11.4 kB).

| Option | Verdict |
|---|---|
| Continue the same log from a snapshot | Needs compaction and snapshot transfer in the consensus. Not built |
| Put the states into the new log, as entries | Every repair and every move of a member would copy 700 kB for a shard of `field`, and the archive would ship them back. Not built |
| Load the earlier logs, and let replicas replay them | Smallest for the second sortie, but grows with each one |
| Start empty, and let the tablet merge its views | Loses weights and observation times, and costs a pass of views upstream. It remains the fallback for views that no archive has |
| **States beside the log, applied with its first entry** | The consensus changes only its first term. A state is a function of the checkpoint and the log, so repairs, recoveries and replays work as before |

The checkpoint's state is version 1 of the new epoch, not version 0, because every reader takes a count of 0 for an unmapped tile.

Epochs by launch time would need no list of launches, but 4,096 epochs in a week are 24 an hour, and one recovery among 48 replicas can take 48. Ids are
per sortie, because tables on drones are indexed by them and must not grow. Names, and the tools that read a run, count on across sorties.

A tablet whose checkpoint equals the sortie's builds the first views itself. Otherwise each sortie would feed it the whole map again, since every version changes.

### What was tested

`python -m testbed.faults.incidents` flies three sorties of different sizes from random entrances, with three tablets. Each sortie has one fault of a tablet and one of a
replica. Seeds 100 to 104, 200 to 204, 300 to 304 and 400 to 404 had no violation, nor had 500, 501, 600 and 601 on the final code. Four more runs crashed four of six replicas in the second sortie and approved the recovery;
4 to 17 deltas were restored from the returning logs, and the third sortie continued from the result.

Real processes found one bug that the simulator could not: the supervisor counted the tablets that it had ended as lost, so a fault between two sorties hit nothing.

The first checkpoints named only the version that they continued. The fault checker then showed that two outages lose deltas from the map: one tablet misses the end of
sortie 0, and the other misses sortie 1, after which it cannot tell what the checkpoint includes. Each tile's record now lists the prefix of every sortie's log that it includes,
and the ids that were restored from earlier ones. That adds about 10 bytes for each sortie to a record of 11 kB.

## Measured on larger swarms

All are single runs. `field-tower` is a third of `field`'s drones on 12 floors of 32 x 32 m, here with two entrances.

| Run | Result |
|---|---|
| `field-tower`, `radio_time_s = 480`, seed 1 | Usable at 165 s, 12 s after it was explored. 8,717 entries and 1.0 MB, complete at 440 s; nothing lost |
| `field-demo`, five tablets at equal prices, seeds 1 and 2 | All usable at 55 and 75 s, against 55 and 85 s for one tablet |
| `field-tower`, five tablets with the higher price, seed 1 | One tablet: 160 s. Five: tablet 0 was not usable by 200 s, while three others were at 190 to 195 s. Two top relays were destroyed at 154 and 158 s, and the top shards' reports did not reach tablet 0 from 160 to 195 s. Its radio was at 7 to 14% then |
| The same, seed 2 | One tablet: 155 s. Five: usable at 210 s (live score; the run was stopped before final scoring). The top shards first reported at 148 to 180 s. By 150 s, the feed had sent 3.6 MB instead of 1.1, and control 0.98 MB instead of 0.38 |

In the first of these, the archive moved only 3 to 4 kB/s with eight requests outstanding, less than the 4.7 kB/s that leaders assume; the margin of 60 s covered that. The window is now 16,
which has not been measured at that size. The first threshold for priority, half of the limit at 200 bytes an entry, would have started five archives before `incident`'s map is usable, by arithmetic.

**So the limit of 10% is missed, and the higher price does little.** It was meant to hold the further tablets to a quarter of the first one's load, on the wrong guess that load is inverse
to price. That holds only near the capacity: each tile is still sent at least once to each tablet, and each tablet has its own tree of position reports. The price has no measured gain of its own.
Whether the late top shards follow from that load, or from drones that take a tablet at another entrance for their uplink, is not traced.

**A fixed share replaced it.** Load *is* inverse to price once a shard has a backlog, so the price now follows from a budget: 5% of a radio for all further tablets, until the first permit
of the first sortie. On the same tower with two entrances, flown to 200 s, one run each:

| Seed | One tablet: usable; explored, s | Five: the first is usable; explored, s | Feed's MB: one; five | Others' recall at 200 s |
|---|---|---|---|---|
| 1 | 170; 147 | 155; 133 | 1.6; 2.7 | 0.74 to 0.77 |
| 2 | 160; 151 | 175; 159 | 2.1; 3.0 | 0.70 to 0.74 |

The mean is 165 s either way, and the lag 16 s against 19. The flights differ by more than that, so two seeds show only that the large delay is gone. The cost falls on the other tablets, none of
which was usable by 200 s. Control bytes still double, since each tablet has its own tree of reports. Untried: tablets at one entrance share one feed over their single hop. That would triple the first one's radio time.

### A resurvey is slower than the first flight

This was before later sorties flew [tours](../../exploration/decisions/resurvey.md).

On `field-demo` after a collapse (seed 1), the second sortie's map was usable again after 40 s, but resurveyed only after 130 s, against 60 s for the first. An unchanged
tile causes no delta, and its sighting waited for the permit. A later sortie now reports sightings every 5 s from the start. In a run on later code, with a placement error of 0.5 m and 5 degrees,
66 of 108 tiles counted as observed at 60 s instead of 3, and 95 at 80 s instead of 4. The result was still 130 s, against 90 s for that run's first sortie, since the last tiles decide. Nothing sends a scout to
them: the tablet knows which they are, and could. The two runs had a `change_recall` of 0.91 and 0.86 and no false change, and the second a precision of 99.8%.

## What remains

- A tablet's checkpoints are whole: 1.2 MB for each sortie of `field-demo`, and by arithmetic 33 MB for `field`.
