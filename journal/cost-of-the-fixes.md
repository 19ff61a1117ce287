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
