# Voxel streaming on the self-organizing mesh

## Problem

[The first comparison](alternatives.md) was on planned stations and flights, with a clean sensor and a radio budget of each node's own. Since then
Tilemesh has gained exploration, shared channels and a noisy sensor, and its opponent had flown none of them. So nobody knew whether tiles,
logs and replicas still earn their air time. [The manual](../../../docs/alternatives.md) has the result; this entry has how the opponent was built and tuned.

## Which flight

| Option | Favours | Verdict |
|---|---|---|
| Replay the trajectories of a Tilemesh run | Unclear. The opponent gets an identical flight, with gap visits that repair Tilemesh's map and not its own. It sends no gossip, which saves air time, and its relays move in answer to another system's links | Rejected for the result. Used without a radio, to tune the map's filters |
| **Run Tilemesh's `Navigation` on the opponent's nodes** | Neither by construction: each pays for its gossip, and each congests its own exploration | Chosen. The flights of one seed then differ, so `explored_s` is reported beside the time |

The nodes subclass `MeshNode`, so they have the same pose correction and position reports. The tablet runs the product's `MapGaps` and
`RegionDispatcher` on its voxel cells. Nothing under `src/` changed, apart from two names.

## What the opponent lacked

Each of these would have lost it the comparison for a reason that its own engineer would fix in a day.

| Change | Why | Its own gain |
|---|---|---|
| The product's outlier filter | `field` has 0.5% outliers | Not measured alone |
| Carving: a scout erases hits in a cell that rays have crossed in all octants, and the tablet erases a cell that scouts report as free | Bits were only ever added | `field-demo` with a collapse, seed 12: never usable (73% of holes open), against 95 s and 50 s with `carving_votes` 2 and 1 |
| A tile is coded into the outbox before it is evicted | A tile takes 8 kB of memory, and about 40 B once it is coded. An outage lost what was evicted | Not measured alone; 130 to 220 such messages in a run of `field` |
| The context table no longer counts as memory | Tilemesh's weights do not count either | 197 kB more for tiles |
| Congestion control: the acknowledgement carries the share of voxels that were new, which sets a scout's packet priority; the product's path delay raises its waiting price; the first timeout is 15 s, not 6 | On `field`, 26% of the payload that arrived were duplicates, and the low floors' redundant uploads starved the top floors | `field`, seed 11: the lag behind `explored_s` fell from 62 s to 14 s, and the air bytes from 42 to 18 MB. That includes the filters, the pacing and deferring all transit |

## The map's filters

No radio: all frames of one flight of the tower (seed 11) up to its `explored_s` of 130 s, each tile coded once per scout, by a script that was not kept. Scores are of the worst floor.
The limits are 0.90 for recall, precision and holes, and 0.85 for detail.

| Voxel | `min_hits`, `optional_ratio`, `noise_ratio`, `outvoted_ratio`, `open_edge_voxels` | kB | Precision | Recall | Detail recall | Open holes |
|---|---|---|---|---|---|---|
| 0.25 m | 2, 2, 8, 4, 0.2 (the earlier default) | 259 | 0.988 | 0.866 | 0.787 | 0.94 |
| 0.25 m | 4, 2, 8, 4, 0.2 | 199 | 0.990 | 0.820 | 0.718 | 0.94 |
| 0.25 m | 1, 2, 8, 4, 0.2 | 290 | 0.985 | 0.880 | 0.805 | 0.95 |
| 0.25 m | 1, 2, 8, 99, 0.2 | 290 | 0.968 | 0.893 | 0.839 | 0.94 |
| 0.25 m | 1, 2, 8, 8, 0.5 | 290 | 0.957 | 0.908 | 0.861 | 0.88, fails |
| **0.25 m** | **1, 4, 16, 99, 0.15** | 297 | 0.964 | 0.903 | 0.863 | 0.92 |
| 0.25 m | 1, 999, 999, 99, 0.2 | 317 | 0.936, and 0.904 at 190 s | 0.909 | 0.882 | 0.92 |
| 0.33 m | 1, 8, 99, 8, 0.2 | 189 | 0.921; detail 0.64, fails | 0.868 | 0.741 | 0.92 |
| 0.20 m | 1, 2, 8, 4, 0.5 | 481 | 0.918 | 0.902 | 0.847 | 0.99 |
| 0.17 m | 1, 8, 99, 99, 0.5 | 911 | 0.977 | 0.905 | 0.863 | 0.99 |

The earlier default had precision to spare and lacked recall, and was usable 20 to 35 s after `explored_s`: an exploring flight sees its last few per cent only once, and from afar.
The chosen row is usable as soon as a perfect map is. Its open holes have little margin, and finer voxels buy that margin with 1.6 to 3 times the bytes.

## Pacing

Whole missions with their packaged faults, one run each. The first tower rows have the earlier filters, and no row above A has congestion control.
"Pacing" is `delay_m2_s`, `settle_s`, `max_wait_s`.

| Mission, seed | Pacing | `window` | `congestion_gain` | `transit_weight` | `carving_votes` | Seen enough, s | Usable, s | Sent, MB |
|---|---|---|---|---|---|---|---|---|
| Tower, 11 | 10, 2, 5 | 2 | | 0.001 | 2 | 130 | 160 | 7.9 |
| Tower, 11 | 10, 2, 5 | 2 | | 0.001 | Off | 134 | 160 | 7.7 |
| Tower, 11 | 10, 2, 5 | 2 | | 0.001 | 1 | 189 | 210 | 11.1 |
| Tower, 11 | 10, 2, 5 | 2 | | 0.1 | 2 | 145 | 180 | 10.8 |
| Tower, 11 | 10, 2, 5 | 2 | | 1 | 2 | 141 | 165 | 10.5 |
| Tower, 11, 0.20 m voxels | 10, 2, 5 | 2 | | 0.001 | 2 | 134 | 160 | 9.4 |
| Tower, 11 and 12, the chosen filters | 10, 2, 5 | 2 | | 0.3 | 1 | 171, 175 | 175, 180 | 12.1, 11.5 |
| `field`, 11, the earlier filters with `min_hits=1` | 10, 2, 5 | 2 | | 0.02 | 2 | 158 | 220 | 42.1 |
| A: `field`, 11 | 10, 2, 5 | 1 | 2 | 0.001 | 1 | 176 | 190 | 24.5 |
| B: `field`, 11 | 20, 3, 15 | 1 | 6 | 0.05 | 1 | 187 | 210 | 29.8 |
| **C: `field`, 11** | 50, 4, 20 | 2 | 2 | 0.001 | 2 | 161 | 175 | 17.9 |
| D: `field`, 11 | 30, 2, 8 | 2 | 3 | 0.001 | 3 | 160 | 175 | 19.0 |
| Tower, 11 and 12, as C | 50, 4, 20 | 2 | 2 | 0.001 | 2 | 165, 141 | 180, 155 | 7.2, 4.7 |
| **Tower, 11 and 12** | 30, 2, 8 | 2 | 3 | 0.1 | 3 | 138, 134 | 145, 145 | 7.5, 6.4 |

C is the default. The tower and `field-demo` get settings of their own in `comparison.py`, whereas Tilemesh flies all three with one configuration. That favours the opponent.

## Result

On seeds that no tuning used, voxel streaming is usable 20 s after `explored_s` on `field` (20, 18 and 27 s), and Tilemesh 35 s after (35, 35 and 22 s). Their tablets receive about the same: 1.3 and 1.0 MB.
The difference is what precedes the feed. Of Tilemesh's 14.6 MB of messages on seed 3401, 5.9 MB replicate logs, 4.3 MB are reads and writes of scouts, and 3.2 MB are the feed; voxel streaming
sends 4.7 MB of uploads, and 0.2 MB of acknowledgements. The link layer adds 110% and 160%.

So merging in the swarm saves only a third of the traffic toward the tablet, and costs several times that saving. What it buys is the stored copy, and a map that scouts can read.
**The time to a usable map is no argument for Tilemesh at 240 drones,** unless scouts are lost while the tablet is away.

The outage was added because it is the fault on which the designs differ, and its size was fixed before any run. Tilemesh won five of its six pairs and tied one. What a destroyed voxel scout had seen counts as explored,
so only the tablet's search for gaps can bring others back, and that waits until the map has stopped growing: on the tower, seed 3401, floor 0 stayed at 72% from 130 to 240 s.
Tilemesh has the same weakness on a smaller scale: on that seed, floor 1 lacked two points of detail recall or less from 150 to 300 s. Voxel streaming was not tuned for this fault; copying unacknowledged uploads to a relay would answer it.

The drones that `packaged` destroys follow the seed, but a draw skips drones that are down. In one of the six pairs of `field-demo` and the tower (tower, 3401), two of eight differed.

Not measured: `field-1000`, where the tablet's radio should limit voxel streaming first; `field` without faults; a collapse in the larger missions; drift; slower radios.
The tower's `carving_votes=3` was chosen without a collapse, and would be slow after one.

## Wrong guesses

- **Congestion was expected to defeat voxel streaming on `field`,** and its first run there agreed, with 220 s against 175 s. Reporting that run would have shown a gain that was only the opponent's lack of tuning.
- **The tower was expected to stand in for `field`.** It never fills the tablet's radio, so it showed neither the duplicates nor the starved floors. Only five runs of `field` set the pacing.
- **Eager carving looked free.** `carving_votes=1` repairs a collapse fastest (`field-demo`: 45 and 50 s, against 50 to 65 s with 2, and 55 s to never with 3). But it also erases noise and the second
  layer of a surface on a cell's border, which `MapGaps` takes for a collapse. On the tower it sent scouts to about 100 unchanged tiles every 20 s, and exploration took 170 to 190 s
  instead of about 140 s. Requiring more octants, or more votes in the erased cell, did not stop that. It is used only in `field-demo`, which is explored before it matters.
- **Sending what scouts see in transit was expected to help everywhere.** The best tower setting has it, but on `field` it took 6 MB of air (the run of 220 s), since all scouts climb through the same openings.
