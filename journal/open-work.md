# Open work

What is missed, untried or newly found, worst first. [Known issues](../docs/known-issues.md) has the users' view.

## Wrong answers and losses that remain

1. **Verified floor has errors.** In 77 new hazard buildings, 31 of 268,652 verified pixels were partly over a drop, 88 beside an unmarked one, and 18 of
   2,259 routes passed a drop without a warning. They lie at grating edges and hole corners. Lone rods are unmeasured (`--rod-count`), and a
   margin that landed later is not in these figures. Routes do not use that margin. See [verified floor](model/decisions/verified-floor.md).
2. **Pose errors of 0.5 m and 5 degrees in flight** go unnoticed in 14 of 114 flights. Two restarted scouts that verify each other do not check the
   floor, and far floors and bays are not compared. With over three floors, a restarted witness of a collapse stays unverified, so the fallen floor can stay drawn;
   the discount for a collapse rests on one test. Untried fixes are in [unique matches](localization/decisions/unique-matches.md#what-remains).
3. **"Observed at T" holds for 85% of a tile's surface.** After one collapse, 4.6 of 49.6 m² of fallen floor were still drawn in tiles that counted as seen.
4. **A move of 0.1 m** is found on 96% of its area, but on 86% under drift, where one face of nine was wholly missed (not traced). Sunken floor can be drawn as
   a rise around it. No notice announces it; `field.replacements.list_moved_keys` is the input for one.
5. **Two old disks can still elect a short log,** if they hold an earlier configuration with two members in sync and their quorum missed the later ones.
   [The independent check](testing/decisions/check-of-the-redesigns.md#two-arguments) reproduced the loss on three of three seeds. Refusing it costs an operator's recovery
   after each power cut on two copies; safety should win. Three-replica swarms never withhold acknowledgements, which is wrong once later sorties bring replicas.
6. **Storage:** a hole in the redo log together with damage to the database's first page loses entries that parity sometimes kept. The owner's identity is in
   the redo frames' checksums, but not in the rows'. The annotations' salvage still parses `integrity_check`.
7. **Clocks:** launch beacons exist only on the hardware API. `tilemesh node` still takes the launch's moment from the system clock, a host with a fast clock moves
   the others forward, and a first boot within 30 s with exact odometry counts as a launch. "Resume or new launch" is an argument, not a question on the page.
8. **Unverified floor has more errors than white floor had,** since the guesses are gone: its test bounds are four and seven times as high. It is no longer called walkable.
9. **No second reader yet:** the two undecidable pose cases in [unique matches](localization/decisions/unique-matches.md#what-remains); the independent check's own fixes; the
   changed tests of progress, launch ids and the input readers. Several hosts were not flown under faults after launch ids.

## Missed targets

| Target | Result |
|---|---|
| `field` usable in 165 s | 210 s in the median of six seeds, of which the flight takes 184 s; see [the runs](measurement/decisions/field-after-the-redesigns.md). Seeds 2701 and 2703 have no final result |
| 80% of `field-demo` verified 60 s after it is usable | 61 to 64%. Untried: summing sweeps across scouts, a flight pattern for stairs |
| A route verified within 60 s of the tap | 2 of 6 taps. On `field`, verification starts only once the map has stopped growing, and is unmeasured |
| Routing state at 1,000 drones within 1.3 times that at 240 | 1.47 times. Control bytes are 1.01 times |
| Less source in `viewer/`, `model/sampling/` and the readers | +843, +357 and -159 lines. Registers, verification and moved surface are larger than the rules that they replace. Storage grew by 560 |
| Control messages within 50 ms on a full link | 33 to 100 ms: two host intervals and one burst |

## The mesh and the feed

- No admission control for scouts' reads and writes. Credit limits only views.
- Scouts' memory is the hidden limit of `field`, and the cheap missions do not show it: [transit evidence](nodes/decisions/transit-evidence.md). Fly `field` after any new store on a scout.
- `field-1000` had 193 of 200 shards committing at 200 s, and was not flown until usable. One channel, 50% loss, 116-byte frames, `pollard` and `pollard-dropout` were not flown on this code.
- [First witnesses stay near the entrance](replication/decisions/first-voters.md), so each upper shard's first election crosses the building.
- Scouts' writes, the feed, registers, gap repair and tasks do not use the request layer. `raft/`, `service.py` and `nodes/` still compare ids with `replica_count` or `TABLET_ID`.
- Two tablets have run only in the registers' search, never with the feed. `collect` does not merge their observation times.
- Deploying drones still send beacons. A new leader sends its first tiles whole, with appearance.

## Stalls and failing search seeds

- `testbed.faults.search --tall --seeds 7102`: after a collapse, the upper relays stay apart.
- `--compound --seeds 9770007`, `9770012` and `9770037` stall, as does about one overlapping outage in four, also at dc459b5: the next fault comes before a silent voter is dropped.
- After most collapses in low buildings, acknowledgements stay withheld for good. The run's summary says only "unanswered".
- `field-demo` was usable only after 80 to 100 s on a few seeds; not traced.
- `--seeds 9510002` acknowledged no delta. With the search's 8 x 6 pixels, a third of restarted scouts stay unverified.
- If all drones of a tiny planned mission are down for its first 7 s, two scouts can offer their points to different replicas for ever, and the map never starts.
- Identical floors keep a restarted scout unverified, which may affect `pollard`. One scout collided 0.4 s after its restart (four floors, seed 75).
- `withheld_floors` can linger after the replicas have spread. The page hides the losing one of two concurrent priority regions.
- A ROS map test at `at_s=65` found a flat unverified pixel that was not unknown; not investigated.

## Tests and manual

- Two network tests pass on only about five of eight random sequences, as at dc459b5. The zero limits of `test_map_safety.py` can fail after any change to flights.
- The planned 16 x 12 restart test is weaker: one of its four scouts verifies its pose, where all used to write.
- `test_hot_tiles[16-false]` is at its limit of 2% refusals. The search for `drop_slow_member` catches it on few seeds, and takes minutes if its first one misses.
- The stairs that are seen edge-on no longer make a scout lost in their test, but nothing was aimed at that cause.
- `test_messages.py` admits up to 2 kB of surface points that restarted scouts exchange, as an exception to "no samples leave a drone".
- In one CI run of `field_faults.toml`, a replica hit a slab while climbing, as the third of five to be destroyed. The test now requires only safety, and a report of the stall, if
  that happens; it should still require progress of the shards that keep a quorum. Whether replicas collide more often than at dc459b5 is unmeasured.
- Many test files are still named after incidents. The manual's pictures show the page before verified floor, and most figures in `docs/performance.md` and
  `docs/guarantees.md` other than `field`'s are of earlier code.
