# The alternatives: voxel streaming and whole-model averaging

## Problem

A claim that Tilemesh beats what a user would otherwise fly is worth only as much as the tuning of
the opponent. `benchmarks/alternatives/` builds two opponents on the same flights, radio, limits,
`Mesh` and `Scorer`, and this entry records how each was tuned.

    python -m benchmarks.alternatives voxel-streaming pollard --output DIR --stop-when-usable
    python -m benchmarks.alternatives model-averaging pollard --output DIR --stop-when-usable

`--mode simulate` uses the simulator, and `--tune KEY=VALUE` changes a setting named below. "Bytes"
are air bytes into the tablet's radio by the time the map is usable, lost frames included, as in
Tilemesh's `tablet_bytes_at_usable`. Relays report their radio load as `leading`, so the
`hottest_leader` fault crashes the relay that was busiest over the last 20 s.

It describes planned flights and the defaults of that time. [A later entry](voxel-streaming-in-the-field.md) has exploring flights and today's defaults.

## Result

`pollard`, default settings, one run each. Tuning used seed 11 and smaller buildings; the two runs
of seed 12 were real processes (speed 1.0 and 0.996). Quality is at the stop, 30 s after usable.

| System | Seed | Flight bound | Usable | Bytes | F at 0.10 m | Final recall | Peak memory |
|---|---|---|---|---|---|---|---|
| Voxel streaming | 12 | 143.4 s | 150 s | 1.11 MB | 0.878 | 0.996 | 1.97 MB |
| Voxel streaming | 13 | 147.5 s | 155 s | 1.13 MB | 0.878 | 0.996 | 1.97 MB |
| Model averaging | 12 | 143.4 s | 190 s | 0.98 MB | 0.975 | 0.965 | 1.13 MB |
| Model averaging | 13 | 147.5 s | 195 s | 0.99 MB | 0.972 | 0.959 | 1.14 MB |

**Both expectations were wrong.** Voxel streaming was expected to be limited by the tablet's radio,
from an estimate of 1,140 B for a tile's TSDF. A difference of occupancy bits costs about 30 B, the
radio is less than half used, and the map is usable within 5% of the flight bound. No system can
halve that time. Averaging was expected never to finish, from a raw model of 24 MiB. Sparse and
entropy-coded, the geometry of the whole model is 170 kB, and one well-timed round suffices.

What they lack: neither stores anything twice, so the tablet holds the only map and a scout's crash
loses what it has not sent. The command refuses faults that restart the tablet, since neither
system has a recovery for it. The voxel map is coarser, and averaging shows nothing before its
first round ends.

## Voxel streaming

A scout counts depth returns per 0.25 m voxel, and the octants that rays crossed per 0.5 m cell. It
sends the bits that it has not sent yet, with end-to-end acknowledgement. The tablet counts one vote
per scout and voxel, drops voxels that a neighbour outvotes 4 to 1, and draws one quad through each
voxel's centre. That is within 0.125 m of the surface along its normal; the tolerance is 0.15 m.

### Representation and coding

Measured with no radio by a script that was not kept: 3 floors of 64 x 64 m, 48 drones, no hotspot,
seed 12. Each scout codes each tile once, 10 s after the flight bound, without its transit. The
context table was retrained for each row on another building. zlib and LZMA got the same bits,
packed, six tiles to a call. Scores are of the worst floor.

| Variant | Context coder, B per tile | zlib | LZMA | Total | Detail precision | Detail recall | F at 0.10 m |
|---|---|---|---|---|---|---|---|
| 0.25 m, every voxel with a hit | 36.9 | 72.6 | 68.8 | 71.6 kB | 0.949 | 0.952 | 0.867 |
| Drop a voxel with under 1/3 of a neighbour's hits | 44.5 | 84.6 | 79.7 | 85.4 kB | 0.986 | 0.932 | 0.864 |
| Weak voxels optional, `min_hits=1` | 36.2 | 73.0 | 69.1 | 68.3 kB | 0.986 | 0.927 | 0.866 |
| **The same, `min_hits=2`** | 34.4 | 71.1 | 67.4 | 61.7 kB | 0.987 | 0.916 | 0.864 |
| `min_hits=4` | 29.9 | 65.3 | 62.2 | 47.6 kB | 0.988 | 0.868 | 0.855 |
| `min_hits=8` | 26.6 | 60.9 | 58.4 | 37.2 kB | 0.990 | 0.783, fails | 0.832 |
| `min_hits=4`, only local maxima required | 52.7 | 92.8 | 89.8 | 76.7 kB | 0.992 | 0.349, fails | 0.357 |
| 0.33 m, `tile_voxels=12` | 20.6 | 50.5 | 48.5 | 39.2 kB | 0.870 | 0.786, fails | 0.872 |
| 0.20 m, `tile_voxels=20` | 51.1 | 106.2 | 99.1 | 83.3 kB | 0.999 | 0.918 | 0.943 |
| TSDF, 0.25 m, 3 levels (size only) | | 148 | | | | | |
| TSDF, 0.25 m, 7 levels (size only) | | 250 | | | | | |

- The context coder, one static table over 13 neighbour bits and the position in the tile, halves
  zlib's size. `python -m benchmarks.alternatives.train_contexts` rebuilds the table.
- A hard noise filter costs bytes, since it makes surfaces ragged. Leaving weak voxels *optional*,
  so that the encoder picks the likelier value, keeps the precision and saves 20%.
- A TSDF is at least twice the size of occupancy under the same compressor, so it was not meshed.
- 0.20 m voxels buy most of the missing accuracy for 35% more bytes. They were not flown, since the
  default is tuned for time; their blocks are nearly twice as large in a scout's memory.

### Scheduling

The flight plan tells a scout which tiles its sweep passes nearest to. Those have weight 1 and go in
the mesh's heaviest bulk class. Other tiles go one message at a time, when nothing else is in
flight. A tile waits until it settles, and at least `delay_m2_s` divided by its weighted new area.
Colour starts 60 s after the scout's sweep. Simulator, `pollard`, seed 11, flight bound 142.7 s:

| `neighbor_weight` | `transit_weight` | `settle_s` | `max_wait_s` | `delay_m2_s` | `min_hits` | Usable | Bytes |
|---|---|---|---|---|---|---|---|
| 0.999 | 0.999 | 4 | 20 | 10 | 2 | 155 s | 2.03 MB |
| 0.1 | 0.001 | 4 | 20 | 10 | 2 | 155 s | 0.79 MB |
| 0.1 | 0.0001 | 4 | 20 | 10 | 1 | 155 s | 0.86 MB |
| 0.03 | 0.001 | 4 | 10 | 10 | 2 | 160 s | 0.79 MB |
| 0.3 | 0.001 | 4 | 10 | 10 | 2 | 155 s | 0.90 MB |
| 0.2 | 0.0001 | 4 | 30 | 40 | 1 | 155 s | 0.79 MB |
| 0.6 | 0.001 | 2 | 8 | 25 | 2 | 155 s | 1.03 MB |
| 0.1 | 0.001 | 8 | 40 | 80 | 2 | 170 s | 0.56 MB |
| **0.3** | **0.001** | **2** | **5** | **10** | **2** | **150 s** | **1.10 MB** |
| 0.3 | 0.0001 | 2 | 5 | 10 | 2 | 150 s | 1.10 MB |
| 0.3 | 0.0001 | 2 | 5 | 10 | 1 | 150 s | 1.20 MB |
| 0.5 | 0.0001 | 2 | 3 | 4 | 1 | 150 s | 1.41 MB |

Deferring transit and the neighbours' tiles saves 61% of the bytes and no time.
The default is the cheapest setting with the best time.
An advocate of bytes would quote the second row, or the 0.56 MB one. Under 1% of the payload was
retransmitted, so `window` and `message_bytes` stayed at their first values.

With sensors running to 330 s, the colour reached 20.7 dB and the total 2.98 MB. Detail recall fell
from 0.984 to 0.956 meanwhile. Bits are only added, so the outvoting rule must have removed true
voxels; it was not tuned further.

## Whole-model averaging

It uses Tilemesh's own scene model and codec. In a round, every scout uploads its sparse change to
the global model. The tablet averages by each entry's evidence, shows the result, and sends the
difference to all scouts through a binary tree of caching relays. All of this is more generous than
textbook federated averaging, which sends dense models with one weight per client.

Simulator, `pollard`, seed 11. The first round starts at `first_round_share` of the planned end of
the sweeps. The first two rows had messages of 1,000 B and a retransmission timeout from 6 s.

| Change | `first_round_share` | `min_novelty_m2` | Rounds | Usable | Bytes |
|---|---|---|---|---|---|
| First version | 0.9 | 4 | 1 | 305 s | 4.23 MB |
| | 0.8 | 10 | 2 | 510 s | 3.82 MB |
| Timeout of 30 s, messages of 600 B | 0.9 | 4 | 1 | 255 s | 2.75 MB |
| No training in transit | 0.9 | 4 | 1 | 195 s | 1.07 MB |
| | 0.9 | 8 | 1 | 190 s | 0.95 MB |
| | 0.85 | 2 | 1 | 190 s | 1.08 MB |
| | 0.85 | 6 | 1 | 180 s | 0.93 MB |
| | 0.8 | 2 | 2 | 405 s | 1.21 MB |
| Rounds back to back from launch | 0 | 4 | 7 | 405 s | 1.37 MB |

The default is 0.87 and 5 m2. The row of 180 s passes detail recall by only 0.02, and a first round
that starts too early costs a second one of over 200 s. So the result rests on knowing in advance
when the flight will have seen enough; without that, the figure is the last row's 405 s. Later
rounds wait for the download and for 98% of the scouts, and neither was tuned, so 405 s is not a
limit of the method. The memory limit is lifted to 1 GiB, but no run needed more than 1.62 MB: a
scout keeps the global model coded and decodes only the tiles that it trains.

## Bugs found

- All scouts upload at the start of a round, so the first acknowledgements came later than the 6 s
  timeout. 36% of the uploaded bytes were duplicates. Averaging now waits 30 s.
- A scout's working memory was charged as 250 kB; `tracemalloc` measured 409 kB for one frame. It is
  now 420 kB. Only the voxel run of seed 13 came after this; it evicts more transit tiles (8,617
  against about 6,100) and is as near to its flight bound as the others.
- The tablet first kept its coding state by scout, so a late message of an earlier boot would have
  corrupted it. Found by reading; the state is now kept by boot.

## Not measured

`pollard-dropout` (both systems ignore `backlog_bytes`), `pollard-1000`, and other radios. With a
slower radio or a larger building the tablet's radio would bind, and bytes would then decide.
