# Nobody looked for the second flat's door

**Found by** whole missions of the duplex with 8 drones: two of four never became usable.

**Cause.** The one door searcher drifted into the first flat, which counted as a door found, and lost its role for good. After 30 s without a room to explore, all scouts verified floor
for 90 s, and then preferred pockets nearby to the outer wall. The ideal mesh has no verification, and so did not show it.

**Fix.** A door counts only after the searcher has reached an outer wall away from the entrance. The search resumes 12 s after the last room, while such a wall has a frontier, and a searcher does
not verify. Resuming at once was worse, 144 s against 131 s: the searcher left the door that it had just found. With the delay, six flights on the ideal mesh take 127 s.

The second flat then had one scout, since nothing interrupted the others' verification. Now a verifying scout checks every 5 s for open rooms. The two failed seeds are usable at 115 s (before this rule) and 215 s; the
latter's limit is 165 s. With 12 drones, three new seeds took 85, 105 and 100 s before this rule, against 85 to 95 s on five others earlier.

**Not fixed: doors at a corridor's end.** In the office of seed 101, which took 348 s, the frontiers of the last two doors ranked about 250th of 324 covered ones. Weighing such frontiers by the unseen depth
behind them kept the swarm of `corridor` from coming to rest, and was dropped. That office now takes 154 s, and seed 104 149 s instead of 269 s, but no change was aimed at them, so that may be chance.

**Tests.** `test_door_searcher_that_starts_indoors_leaves_once_no_room_is_left` and `test_scouts_that_verify_floor_help_to_explore_rooms_that_are_open` in `tests/exploration/test_frontiers.py`.
