# Open work

What is missed, untried or newly found, worst first. [Known issues](../docs/known-issues.md) has the users' view.

## Wrong answers and losses that remain

1. **A tablet that missed part of a sortie lacks that part's markers in the next one, while `may_lack_markers` is false,** until another tablet is in contact. Each sortie's holders start empty.
   [The design of the fix](testing/decisions/check-of-operations.md#findings) is written down.
2. **A collapse in a building of one floor can take acknowledged deltas,** unless `radio_time_s` is set. Archiving them would end that.
3. **Poses.** After 10 s, 39 of 288 turns of 5 degrees on `field`'s floors are unnoticed, and 80 of 288 steps of 0.3 m with 3 degrees; after 30 s, 3 and 22 of 238. The radius covers what was written meanwhile only once
   the scout has matched again. Bays over 12 m away are not compared after a restart. See [pose steps](localization/decisions/pose-steps.md). On a starved host, one scout flew off on a false correction of 26 m; the fix of its likely cause is unconfirmed.
4. **Moves.** Floor that has sunk by 0.1 m is 66% replaced, and 5% stays at its old height. Moves of 0.15 to 0.2 m on rubble are unmeasured. Walls hold "observed at T" for 85% only. Three of 2,848 routes cross a drop on an unverified stretch.
5. **The explored share can lead the recall,** once by 84% against 78%. Its test allows 5 points, and passes or fails with the trajectory.
6. **[Old disks](replication/decisions/two-old-disks.md#what-remains):** a rollback of every copy, or of a replica together with a tablet's or a launch disk, can lose deltas. Both lie outside the fault model.
7. **Incidents:** a short sortie from an entrance without a tablet can end before the map is restored, which fails the audit. Over 36 small sorties, the precision fell from 99.9 to 99.2%; not traced. One run announced 6.75 m² of false change
   in its first sortie. One saved marker once ended deleted with no recorded request.
8. **Clocks:** `tilemesh sortie` uses the system clock after a tablet's reboot. A restarted simulated host that is alone with a fast clock makes the others skip time.
9. **Memory:** merging a full tile's voxels peaks 30 kB above the accounting, within the scout's margin of 90 kB.

## The next gain on `field`

[The time table](measurement/decisions/time-breakdown.md) has the figures. The top floor ends 40 to 50 s after its first climber, and [more scouts there gain nothing](exploration/decisions/climb.md). The tablet follows about 25 s later.
Untried, in the order of promise:

- Floors 1 to 8 lag 18 to 39 s since the coverage broadcasts, against 12 to 25 s. Try `forecast._RESIDUAL_CELL_COUNT` at 25.
- Lower prices lost on the top floors, but that was before the shards started sooner. Prices by floor are untried.
- Appends, their replies and conflict queries are not batched. Link sessions carry data one way only.

## Missed targets

Most are single simulated runs.

| Target | Result |
|---|---|
| `field` usable in 165 s, within 20 s of explored, on 25 MB, p99 8 s | See [Performance](../docs/performance.md) |
| `field-demo` in 55 s | 60 s in the median of five seeds, and 75 s at worst |
| `field-1000` in 310 s, within 45 s of explored | See [Performance](../docs/performance.md) |
| 1,001 processes in real time | 0.77 on one host; [over 40% stalls on eight](runtime/decisions/thousand-processes.md) |
| `field` on one channel | 3 of the top 28 shards had committed at 164 s. Waiting scouts saturate the entrance |
| `field` with two floors destroyed | Four shards were stalled at 300 s, without an operator. Dead witnesses are replaced only after 30 s |
| `field-hardware` in 300 s | Not flown whole. On an ideal mesh it is explored at 200 s, and 3 of 480 drones collide |
| `field` detailed in 600 s | 18.4 dB at 480 s, of 22.2 needed. [Verification displaces the textures](nodes/decisions/colour-on-large-sites.md). Legible at 240 s on one seed |
| Failover in 10 s, 20 s at worst | 10.3 and 29 s, until the next commit |
| Intake of 14 kB/s, views under 10 s at four times the load | 13.1 to 13.9 kB/s; p90 19.7 s |
| `pollard-dropout` drained in 90 s | 0.8 of 21.5 MB were left after 105 s. That run was not scored |
| Routing state 1.3 times | 1.44 times, before routes by position |
| Real buildings within twice the planned flight plus 20 s | Duplex, house and tunnel pass on three seeds, and the garage on one. The fire station takes 80 s against 73, and the duplex with 8 drones up to 215 s against 165 |
| No reachable space is left | A door at a corridor's end ranks 250th of 324 frontiers. Boxes of over 110,000 cells have only sectors |
| 80% of `field-demo` verified; a route within 60 s | 41 to 48%, and 1 of 3 taps. One seed fell from 57 to 48%; not traced. Summing across scouts would reach at most 73% |
| Five tablets | They do not delay the first, but had only 70 to 77% of a tower at 200 s |
| A resurvey 20% faster | 60 to over 80 s, against 55 to 80 s. The pose match costs 15 s, and passages are not trusted unseen |
| `change_recall` of 0.9 | 0.99 and 0.84 on the run that the rules were tuned on |
| 35 browsers, each answer under 1 s | On a finished `field`: page 0.6 s, route 1.0 s, tile 1.2 s. **With ten new views a second, ten page loads had not ended after about a minute.** On a loaded host, a view costs 0.2 s for its floor's plan, under one lock, 1.6 s for the route graph and 0.3 s for the changes. Untried: plans by tile, and a limit on how often those are computed |
| The duplex in MuJoCo | Usable in 1 of 6 runs, before the search for doors was fixed. Three other buildings are |
| CI in 12 minutes | 12 minutes and 16 seconds, and 295 CPU minutes |
| Less source in `viewer/` and `model/sampling/` | Both have grown |

## Never flown

- **`incident-demo` whole** takes about 7 CPU hours. A version with 12 drones and 130 s of radio time flew all 36 sorties with a clean audit.
- **`incident` beyond its first 231 s.** Its first sortie was usable at 200 s (seed 3301). With `radio_time_s = 480` it was not usable by 430 s: the archive moves 2 kB/s, and leaders answer `BUSY`.
  A later sortie at this size is unflown. Its comparisons bypass the write price.
- `field` with recalls, or with its scouts coming home; `pollard`; later sorties on adapters; `tilemesh mujoco` under drift.
- No real autopilot, ROS node, thermal image or Foxglove application was tried. The fault searches do not set `sensor.thermal`, and `--tall` and `--recoveries` have not run since the shards' starts changed.

## Stalls and failing seeds

- `testbed.faults.search --tall --seeds 7102`: [a cut-off pack turns back one relay at a time](exploration/bugs/relay-climbed-on-without-an-uplink.md).
- **Faster floor changes made sound scouts with small sensors lost more often:** 9 of 72 at 16 x 12 pixels, against 2, and none at 64 x 48. [Its test](localization/bugs/thin-stairs-made-scouts-lost.md) is now an expected failure, as is one limit on unmarked drops at 20 s.
- `LaunchSearch` seed 7740055: the search's own client follows a redirect for ever. By its code, a scout does not.
- If all scouts restart before the first write in a building of three floors or more, the map starts much later.
- A shard that loses four first voters at once needs the operator, as does one that loses both other members while a third copy is made.
- Joined scouts save nothing for about 90 s when their own replicas take over. A recall's wave is serial: 260 s on a tower.
- Holders of the registers cannot be replaced while a round trip to them exceeds 5 s.

## Tests and manual

- **Weaker than before:** the thin-hazard flight (190 s), the followers' climb (a taught shaft), the tasked scout's delay, the turn of 5 degrees (20 s), a person's picture (55 s). Not examined: two occupancy tests, the ROS export test,
  the sortie test's recall, the 16 x 12 restart test, and the bounds of unverified floor.
- **No second reader:** the fixes of [the last check](testing/decisions/check-of-operations.md), the restart test of observation times, which now skips tiles that have changed, two planted bugs of the searches, and the tests of findings and homing.
- **Fragile:** flown tests in `tests/exploration`, `tests/localization` and `tests/viewer` flip with any change to flights or messages. On a loaded host, the released driver's test, `test_host_faults.py` and the real-process loss of a tablet have failed.
- Many test files are named after incidents. The manual's pictures are old, and so are most figures in `docs/performance.md` and `docs/guarantees.md`.
