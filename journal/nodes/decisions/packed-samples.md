# Keeping a scout's geometry when its memory is full

## The problem

At 71a136c, `field` with 30 scouts out of range for 300 s had a `backlog_recall` of 0.912, and its
scouts shed 16 million samples. Ordinary `field` runs shed 6 to 16 million. A small mission with
outages, leader crashes and `max_base_age = 1` had 0.938.

The median scout of `field` (seed 601, 100 s) had filled its 2,097 kB like this:

| Part | kB |
|---|---|
| Working memory and the margin for frames | 340 |
| Navigation | 331 |
| Localization | 139 |
| Recent frames and mapped tiles | 406 |
| Appearance | 275 |
| Buffered samples, in 139 tiles | 400 |

A buffered tile took 2.1 kB on average: 86 patches of 14 bytes, and 944 bytes whatever it held.

## Options

Measured on the 2,294 buffers that 16 scouts held after 130 s in three floors of `field`.

| Form of a waiting buffer | Bytes per patch | Total, MB |
|---|---|---|
| As it is | 14 | 4.92 |
| Sorted by key, each byte of the record in a plane of its own, deflated | 8.5 | |
| **The same, with positions rounded to 1.6 cm and colours to 8 levels** | 6.6 | 1.76 |
| With Huffman coding only | 8.2 | 2.07 |

Two smaller forms were not built. Dropping the patches that the filter calls explained would save
28%, but they are the context in which the others are classified. A coded delta on the blank tile
has no lateral positions, weights or votes, so it could not be fitted again on a real base.

## The rule

Memory is freed in the order of what it costs the map: pack the buffers that are out of sight, drop
appearance, shrink the caches, pack all buffers, and only then shed. Once samples have displaced most
of the caches, or none is left, a connected scout stops waiting for more evidence. A delta keeps its samples packed, or
the return from an outage would need memory just when there is none.

## Results

Simulated, one run each.

| Mission | Before | With packing |
|---|---|---|
| `field`, seed 602, 300 s | | Nothing shed; the fullest scout held 580 kB of samples |
| `field`, seed 601, 30 scouts out of range from 40 to 340 s: the median scout's samples at 280 s | 925 kB, with no frames or appearance left | 371 kB, with all frames |
| The same: samples shed | 4.5 million, connected scouts among them | None until the return; 61,000 in the 200 s after it |
| The same: `backlog_recall` 200 s after the return | 0.941 | 0.944, short of 0.95: the backlogs had not drained |

## Wrong guesses

- **The 0.938 was not shedding.** That mission shed nothing. It missed 10 of 160 points, each seen in
  one or two frames at the sensor's range. Five were in buffers whose remainder was below the 0.15 m²
  that is worth a write. A backlog is now written down to its last new patch. Over eight seeds that
  cost 10% more deltas and gained nothing that the sample can show: 77 of 5,073 points were missed
  before and 71 of 4,421 after, and each seed was between 0.96 and 1. Twenty of the 71 were one narrow
  face on a tile's border, which the redundancy filter drops.
- **Hurrying whenever a cache shrinks** made scouts with little memory hurry always, since their caches
  refill at once. Their requests then filled a replica's margin. That also showed that the feed put
  views in flight without regard to memory, which it no longer does.
