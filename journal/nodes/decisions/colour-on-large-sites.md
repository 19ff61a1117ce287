# Why `field` is not detailed

All figures are of `field` seed 3202, simulated, one run each. Other code changed between the runs.

## The roofline

A detailed map needs 22.2 dB, which is a squared error of 392. Textures at step 6 give about 357 with no radio, a site's plain colour about 620, and the grey of a view without colour about 2,300.
So **98% of the surface needs a full view, and 87% a texture.**

| | Needed | Available |
|---|---|---|
| Views, by the plan's estimate | 1.0 MB | The feed carried 3 to 7 kB/s after the permit: 140 to 330 s of the 400 that remain |
| Deltas | 1.3 MB, or about 12 MB of air with their copies | The mesh carries about 0.45 MB of air a second |
| Features on a scout | 18 tiles and 13 kB, if each tile had one holder | At the permit, 125 tiles and 95 kB |

The bytes fit, and at the permit the scouts hold each tile seven times. But four things want the same memory and air from then on: colour, the verification of floor, the tablet's tasks for
its last gaps, and the reads of 170 scouts that fly over mapped floors.

## Where the textures went

Mean kB of a flying scout, with the earlier feed and a lower price for writes:

| Mission time, s | Samples, frames and cached tiles | Voxels; features | Verification |
|---|---|---|---|
| 180 | 762 | 142; 93 | 6 |
| 220 | 771 | 49; 52 | 110 |
| 260 | 782 | 26; 18 | 152 |

Verification starts with the permit and displaces the features within 40 s, in which 270 of 3,072 tiles were written. The feed accepted almost no refinements for the rest of the flight, since views of verdicts
count as geometry. That run ended with 17.0 dB at 600 s.

## What is in the product

| Change | Effect |
|---|---|
| Up to 280 kB, textures outlast geometry from transit, which `field` hardly ever writes; up to 170 kB, cached tiles too | Features at 180 s: 93 kB against 27 |
| Leaders broadcast each tile's texture coverage | A scout drops what the map has far better, unread. Not measured alone |
| Bulk goes four tiles at a time, at verification's priority | With the last row, 371 writes in the best 20 s, against about 150 |
| With a permit, refinements always get half of the budget, and geometry a quarter | 69 to 148 kB of refinements in 20 s, against 1 to 40 |
| The smallest gains become due in steps of 96 s | They had gone three to a batch. Not measured alone |

Together they gave a legible map at 240 s, and 18.4 dB with 98% of the targets at 480 s. The run above had 240 s too, and 17.0 dB at 600 s. Without any of this, the map was legible at 235 s,
and had 15.0 dB and 92% at 300 s. So the gain is modest: flying scouts still lose their features within 40 s of the permit, and the feed's delay still reaches 10 s then.

## What did not work

- **Reading mapped tiles sooner,** to free the 100 kB that their samples hold. It made 6,200 reads in 20 s, the feed's delay rose to 13 s and its intake fell to 2 kB/s. The features were still dropped.
- **Verdicts that are due together.** A packet still had 1.5 reads.
- **A pause on the ground** (`experiments/upload_pause.patch`). A scout with over 60 s of unsent textures verifies nothing, and lands for up to 150 s unless it has a task.
  Bulk deltas reached 650 kB by 360 s, against 345 kB, and the feed's delay was 1 to 2 s. But the tablet's tasks kept half of the scouts flying for the first minute, and those still lost
  their features. Verified floor came 150 s later. Rescuers walk on that floor, so we did not trade it for colour that was, by its bytes, half of what is needed.
  That run timed out before it was scored.

## What stands in the way

- A scout in flight keeps 340 kB of samples, nearly all of mapped surface, since only a read can show that nothing has changed.
- Tasks and their statuses cross the building every few seconds: 2,300 hops in 20 s, a ninth of all.
- A refinement of plain colour waits 32 s after each gain of 1 m² in its shard, and noise brings those all mission.
- Untried: colour on each floor as soon as that floor is done, 20 to 60 s before the permit and while the features are still held. It would compete with the floors that decide the usable time.
