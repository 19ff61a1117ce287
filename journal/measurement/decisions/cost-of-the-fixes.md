# What the fixes since the third release cost in time and bytes

Each mission was simulated with `--stop-when-usable` at 9700f3f and at 2195b05. Bytes are
all that the radios sent until the run stopped, 30 s after the map became usable. Every audit was clean.

| Mission | Usable before, s | After, s | Sent before, MB | After, MB |
|---|---|---|---|---|
| `field-demo`, seeds 9101 to 9110, median (worst) | 60 (65) | 57.5 (75) | 3.46 (4.06) | 3.38 (4.34) |
| `field`, seed 9101 | 215 | 220 | 45.4 | 50.9 |
| `pollard`, seed 9101 | 160 | 160 | 26.6 | 28.3 |

One seed cannot separate a cost of 5 s from chance. Deltas grew by about 12% with the marks for thin obstacles, and written shards
send one more heartbeat. Wall times are omitted, since the machine was shared.

At 2195b05, 600 new seeds of the consensus search (from 8800000), 100 of the recovery search (from 8810000) and 60 of the fault search
(from 8820000) passed.

## From 2f78877 to 44ac03a

These fixes added link confirmations, timestamps, pose reports and the delivery of signs. The method is the same, and every audit was clean.

| Mission | Usable before, s | After, s | Sent before, MB | After, MB |
|---|---|---|---|---|
| `field-demo`, seeds 9201 to 9210, median (worst) | 60 (70) | 60 (80) | 3.49 (4.37) | 3.64 (4.33) |
| `field`, seed 9201 | 220 | 205 | 48.2 | 51.8 |
| `pollard`, seed 9201 | 160 | 160 | 29.7 | 35.6 |

## From 550fe85 to 714e4df

These fixes added the writes of small gains and the backup of changed cells. The method is the same, and every audit was clean.

| Mission | Usable before, s | After, s | Sent before, MB | After, MB |
|---|---|---|---|---|
| `field-demo`, seeds 9301 to 9310, median (worst) | 55 (85) | 55 (75) | 3.40 (4.84) | 3.46 (4.28) |
| `field`, seed 9301 | 205 | 220 | 47.7 | 56.9 |
| `pollard`, seed 9301 | 165 | 165 | 33.6 | 34.1 |

## From 9700f3f to 7a03c71

The manual's missions were simulated again at 7a03c71, on seeds from 1201, with `--stop-when-usable --set duration_s=330 --set drain_s=0`.
"Before" is what the manual of 9700f3f stated, and was not run again. Here, bytes count until the map became usable. Figures are medians, with the worst seed
in brackets. All 35 runs were valid, and every audit was clean.

| Mission | Seeds | Usable before, s | After, s | Sent before, MB | After, MB | Acknowledgement p99 before, s | After, s |
|---|---|---|---|---|---|---|---|
| `field` | 5 | 210 (235) | 225 (one not by 330) | 33 (43) | 49 (110 by 330 s) | 11 (18) | 23 (52) |
| `field-demo` | 20 | 58 (65) | 60 (65) | 2.1 (2.5) | 2.5 (3.1) | 16 (30) | 17 (27) |
| `pollard` | 5 | 160 (165) | 160 (165) | 25 (26) | 31 (32) | 15 (17) | 13 (21) |
| `pollard` with `radio.shared_channel=true` and `radio.channels=16` | 5 | 190 (215) | 225 (265) | 55 (61) | 86 (101) | 88 (93) | 117 (147) |

Seeds 1202 to 1205 of `field` were usable after 220, 225, 220 and 225 s. On seed 1201, the scouts had seen enough by 160 s, but floors 7, 9, 10
and 11 were not usable at 330 s, and the report named no stalled shard. The cost is largest in the large missions whose frames collide.

`pollard-dropout` was stopped after nine minutes of wall time, before it had a report. `field` with 127-byte frames was not run.

## From 9700f3f to d98f682, on real processes

The two commits ran alternately, on 32 AMD EPYC cores that ran nothing else, with compiled kernels:

```sh
tilemesh run field --seed 1201 --no-viewer --stop-when-usable --set duration_s=330 --set drain_s=1
```

All six runs were valid, and every audit was clean. Wall and CPU times cover the whole command.

| Seed | Commit | Usable, s | Seen enough, s | Sent until usable, MB | Acknowledgement p99, s | Last floors | Wall, s | CPU, s |
|---|---|---|---|---|---|---|---|---|
| 1201 | 9700f3f | 195 | 164 | 36.1 | 17 | 3, 10, 11 | 266 | 1,679 |
| 1201 | d98f682 | not by 330 | 171 | 105.5 by the end | 104 | 10, 11 | 373 | 3,163 |
| 1202 | 9700f3f | 210 | 185 | 34.1 | 10 | 2 | 282 | 1,689 |
| 1202 | d98f682 | 255 | 191 | 57.4 | 56 | 11 | 331 | 2,639 |
| 1203 | 9700f3f | 225 | 190 | 37.8 | 18 | 10 | 296 | 1,808 |
| 1203 | d98f682 | 325 | 187 | 90.5 | 50 | 10 | 375 | 3,056 |
| Median | 9700f3f | 210 | 185 | 36.1 | 17 | | 282 | 1,689 |
| Median | d98f682 | 325 | 187 | 90.5 | 56 | | 373 | 3,056 |

Every run of d98f682 was later than every run of 9700f3f, although the flights took about as long. The run that was usable at 325 s ended 6 s
afterwards, so it does not show that the map stayed usable for 30 s. The longer missions explain part of the CPU time; the mean load also rose from
about 6 cores to 8. Seeds 1202 and 1203 were 35 and 100 s later than their simulations at 7a03c71. These runs do not show why, nor which fix costs
the time. [The silent upper shards](../../nodes/bugs/silent-upper-shards.md) has what is known of seed 1201.
