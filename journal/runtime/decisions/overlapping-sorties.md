# Overlapping sorties

## The problem

A team launches the next sortie while the last one flies, or while its relays still lie in the building with their radios on. The scenario was refused: each
sortie has logs of its own, and two sets of open logs would give a tile two histories.

## Options

| Option | Verdict |
|---|---|
| Two meshes, each with its own logs; tablets restore the older into the newer | No node changes, but the tile has two histories for minutes, every delta crosses the building three times, and a tablet needs two link layers on one radio |
| The new sortie takes over at its launch; the earlier drones enlist in it | The relays of a deployed mesh are replaced by ones that have yet to climb, and every earlier scout loses its samples. The map comes later than with no second sortie |
| New replicas join the live shards, and take over by repairs (the first design) | The roster would grow in about 200 uses, among them the quorum rule for old disks and the choice of epochs. All earlier radios stop within a minute, so every log and voter would move at once. A chain of sorties would carry one ever longer log. And a launch after the closing time still needs another way. Not built |
| **Scouts join; replicas wait, and start the next logs** | A client needs no membership, so the consensus is unchanged. The later logs start exactly like those of any sortie. It costs a gap in the writes |

One history needs no new argument: there is one set of open logs at any time, and the next begins after every earlier radio has stopped.

## What it took

- **No announcement.** The first design flooded the larger roster. Instead, every id after the tablets' is a scout, up to 2,048 of them. The link layer, the
  outcome digests and the software transceiver allow for those ids. The earlier drones learn nothing.
- **Two plans in one scout.** The mesh and the writes use the earlier sortie's plan, since positions and shards derive from its entrance. Flight and localization use a
  `TeamPlan`. In it, all lower ids count as replicas, so the exploration's arrays stay dense and its code unchanged.
- **No gossip between the teams.** The relays' tables say that the building is finished, which would ground a sortie that was launched to look again.
- **The tablets restart** at the launch, with the new plan. A call into the running node would have needed a second path on hardware, and the page caches its layout.
- **Frames are authenticated per sortie.** Ids repeat, so a tablet that had missed a plan would have read another sortie's shards as its own.

## Measured

`field-demo`'s building, `radio_time_s = 300`, two tablets, seed 1, one run. Both later sorties start at the other entrance, with an error of 0.5 m and 5 degrees.

| Sortie | Verified after p50, p90 | Error p50, p90 | Result |
|---|---|---|---|
| 16 drones at 0 s | | | Usable at 55 s |
| 12 drones at 20 s, which only join | 16, 21 s | 0.04, 0.06 m | 1,080 deltas acknowledged by the first sortie's shards |
| 24 drones at 190 s, after a collapse; own logs from 343 s | 11, 14 s | 0.04, 0.07 m | 490 acknowledged, in both logs. Precision 99.8% at the end, and no violation |

The third could not write from 240 to 343 s: 60 s of closing margin, 23 s for which the second sortie's radios outlasted the first's, 10 s until the tablets stop, and 10 s of loading.

## On hardware

A transceiver is configured with one id, and a scout has different ones in the two meshes. So `tilemesh sortie` prepares a sortie that either only joins or only has logs.

The command needs the tablet stopped. The alternative, a tablet that watches its directory, would rebuild the checkpoint twice and must still restart its radio for new addresses.

Versions are unique because each sortie's epochs follow from the list of launches. Two tablets without contact could each prepare "the next" sortie, and nothing
on either can detect it. So with several tablets the operator states the number, and a directory that lacks an earlier sortie refuses.

## What remains

- **The gap.** Its floor is the time to archive the last entries and load the replicas, about 25 s. That needs the earlier radios to fall silent on command, which a
  partition defeats, or link addresses that differ between sorties. Scouts now [keep their samples](../bugs/handover-dropped-samples.md) across the restart; keeping the pose is untried.
- If the earlier swarm is destroyed, drones that have only joined it write nothing.
