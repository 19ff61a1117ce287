# `field` after the fixes of lost data, flight and verification

The fixes changed beacons, archive requests, orders, withheld deltas and the flights for verification. So `field` was flown on f9bb86ab and on 0fcfa5ef alternately, on an idle host of 32 cores:

```sh
tilemesh simulate field --seed N --no-viewer --stop-when-usable --set duration_s=360 --set drain_s=0
```

Each cell has the time to a usable map in s, the time until it was seen enough, the sum of the report's `air_bytes_at_usable` in MB, and the acknowledgements' p99 in s.

| Seed | f9bb86ab | 0fcfa5ef |
|---|---|---|
| 5101 | 175; 150; 62.6; 17 | 205; 157; 82.5; 56 |
| 5102 | 170; 150; 55.9; 7 | 165; 144; 54.2; 16 |
| 5103 | 170; 142; 57.2; 19 | 175; 143; 61.6; 24 |

All six were valid, with clean audits. These sums include the report's own total, so they are twice the bytes of [the earlier tables](time-breakdown.md).

The median is 5 s later, and the p99 is higher on every seed. Nine seeds of the code between the two gave 160 to 205 s and a p99 of 12 to 37 s, so three seeds cannot tell a cost from that spread. Seed 5101 was not traced.
Later commits changed how long scouts verify floor, and were not flown on `field`.
