# The tablet lost views silently, and showed older ones as current

An independent test of the connectors failed one `fdatasync`: the run ended drained, with six tiles one version behind. An
independent test of storage flipped one bit of a newest view: the finished map lacked the tile, or showed its previous version.

## Causes

1. Views and the tablet's votes shared one open transaction. A failed commit of a vote rolled back both, the witness hid the
   error, and the tablet went on believing that it held the views.
2. The periodic check read no checksum.
3. A row that failed its checksum was still trusted for its tile number, so the wrong tile was hidden.

## Fix

1. No write stays in the transaction between two calls. Views wait in memory, and are inserted and committed together. A second
   database for the votes was rejected: it needs a migration, and `recover` and the faults would have to handle two files.
2. Every 15 s the tablet compares each tile's newest row with memory. It rewrites a damaged one, and appends it again for a reader
   that has skipped it.
3. The index `view_tiles` is a second copy of each row's tile. Guessing the tile from the checksum was rejected, since it fails once
   two fields are damaged.

The index also lets a tablet that starts on a damaged page keep the newest view of every tile that is on another page. Before, it
started empty, also when no drone was left to refill it. A rebuild also keeps the intact earlier views, from which the time slider
and the "Changed" warnings come. Only the last status is kept.

## Cost and limits

Each commit of views also writes a page of the index. Damage in the last 15 s of a mission, or after it, leaves its tile missing,
with a warning. The layout has no checksum; a running tablet rewrites it at each check.

Tests, in `tests/nodes/tablet/test_storage.py`: `test_failed_commit_of_a_vote_loses_no_view`,
`test_running_tablet_repairs_a_damaged_view`, `test_damaged_tile_number_does_not_expose_the_previous_view` and
`test_damaged_page_costs_a_starting_tablet_only_the_views_on_it`.
