# A manifest says what a checkpoint includes, and travels with the plan

## Problem

Independent tests of whole incidents on real processes lost acknowledged deltas between sorties in nine ways, one of them with no fault: 157 of 236. They had three causes.

1. A tablet confirmed log entries before it had the checkpoint records from which they replay. A delta decodes only on its base, so such entries are useless.
2. A reader that met a damaged or missing record skipped the tile's whole sortie, and nothing verified the files.
3. What the map lacked was inferred from log prefixes in each record. That needed the logs of those prefixes, had a cap of 800 restored deltas, took a recovered log's
   first epoch for the sortie's, and was computed once per boot.

## Where the deltas' ids go

None of these was built but the last. The sizes are estimates for `incident`, with about 25,000 deltas in a sortie.

| Option | Objection |
|---|---|
| Keep the prefixes, and fix each case | A tablet that holds a restored copy of a delta, but not the log that first applied it, still cannot tell whether a prefix has it |
| All ids in each tile's record | Records go onto the replicas, and a hot tile's would outgrow the limit of 128 kB: a cap again |
| One range set for the whole site in the plan | The smallest, but a tile cannot start from an older state than its neighbours, since the set does not say which ids are that tile's |
| All ids by tile in each plan | Grows with the square of the sorties, and every node reads every plan |
| **By tile, the ids since an earlier sortie's start** | Chosen. A tablet needs all earlier plans, which it always has |

The plan also survives a wipe. So a tablet with an empty disk knows each tile's origin, needs no query for it, writes blank records itself, and can verify any record,
whoever wrote it. That deleted two messages, the prefixes, and the choice between two tablets' checkpoints.

With exact ids, any archived state can start a tile. The preparing tablet takes the one with the most deltas, so a short sortie from a blank checkpoint does not set the next one back.

A plan of version 5 has no manifest. Its lineage is replayed from the archives, and the first new manifest lists all of it. If that fails, deltas from before that sortie are
not offered, since they might apply twice, and the status lists their tiles.

## What an acknowledgement waits for

| Option | Result |
|---|---|
| Both tablets can replay the entry | Not built. A wiped tablet would fetch up to 33 MB at about 3 kB/s, and no delta would be acknowledged meanwhile. It adds no safety either: a tablet that lacks a record lacks the tile's earlier deltas too |
| A tablet that cannot replay does not count | Not built. It would acknowledge with fewer synced copies than before |
| **Both have synced it, and one can replay it** | Chosen. It is stricter than before in every case |

That rule alone made the case without a fault safe and useless: on real processes, its sortie acknowledged 0 deltas, since the tablet fetched 726 records one at a time.

## Carrying

The operator already takes each plan to every tablet, so the archives and the checkpoint go with it. No running tablet then fetches a record, and the sortie's directory is a further copy.

`run` and `simulate` used to compare all tablets' disks, which no operator can. They now prepare on the entrance's tablet, or the lowest if none stands there, however far behind it is. My first
version went to another tablet whenever the command would object. A review rejected that: it kept the scenarios away from the restore by radio, which must work too.

## Telling damage from a torn write

An archive is never overwritten, so repaired damage stays in the file. A flag on the last frame of a repair says that nothing before it is lost. Other unreadable bytes count as damage
unless every log is final and has no gap. A torn frame from a power cut beside an unfinished log is therefore reported too; the two cannot be told apart.

My first test for "final" asked for the mark on the log's last entry. One run on real processes then asked needlessly after it had read the landed disks, and its directory was not kept. A leader
that is elected after the closing time adds an empty entry behind the mark, which would explain it, so any mark now counts.

## Cost

- Plan format 6. The previous release refuses it.
- One byte in each archive request. No origin queries, and no fetch of records by running tablets.
- The sortie's directory grows by all archives and one checkpoint.
- Every minute, a tablet reads two checkpoints and two archives.

## The search

`python -m testbed.faults.handovers` finds three planted errors: records that are not rebuilt, an ignored manifest, and deltas that are not offered. It missed the first until its scouts wrote to every tile
in every sortie, since a record without later deltas matters to nobody. That change also showed a false verdict: a bit flipped after the tablet's last pass, and the audit reported 96 violations on a tile whose record could be
rebuilt. The audit now rebuilds it in memory, and `replay` still names the damage.
