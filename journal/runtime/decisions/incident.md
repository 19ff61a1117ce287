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
| Overlap | A sortie that launches while another's shards are open joins those shards. It begins no log |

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

### Overlapping sorties

A second set of shards beside live ones would break rule 3, so the newcomers must join the live ones. The tablet that launches them announces the larger roster
in its beacons. Scouts can write at once, since a client needs no membership. New replicas start with empty disks as spares, and take over members by the
ordinary repair, oldest battery first. A shard's closing time then follows its current members' radios, not the plan's. Only ids need care: they are dense
and per sortie, so the roster must grow while nodes run, and `choose_epoch_term` must not depend on its length. A launch that hears no swarm, while
the list of launches says that one is still on, waits for that swarm's closing time.

## The archive: options

| Option | Verdict |
|---|---|
| Acknowledge only what is archived | Never loses anything, but puts a second crossing of the building before every acknowledgement, and scouts' memory is already the limit of `field`. Not built |
| Leaders push, like the feed | Needs a session for each tablet and shard on a 2 MB node, and a shard without a leader ships nothing. Not built |
| **Tablets pull** | One point sets the load, a replica keeps one integer for each tablet, and a late, wiped or rolled-back tablet is the ordinary case |
| Answer `WITHHELD` near the end, but keep committing | The tablet would show versions whose entries are then lost, which no audit can verify and no checkpoint can continue. So the shard answers `BUSY` |
| Store it in the tablet's SQLite file | That file is replaced when it is damaged, since views can be fetched again. A log cannot, so it has an append-only file of its own |

The first draft shipped only committed entries. That loses an acknowledged delta when its leader dies last: the followers hold the entry, but never learn that it is
committed. Replicas without a leader now send their whole log, which the tree takes as a branch.

