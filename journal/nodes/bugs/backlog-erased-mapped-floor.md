# A backlog erased floor that was already mapped

A check of the no-loss limits after five minutes out of range found it. Seven scouts returned to a building of 20 m, and
`final_recall` ended at 0.974. The missing points were whole pieces of floor and ceiling in a few tiles. In one, a delta
with no retraction took the surface from 32 to 16 m².

## Cause

Rays that pass just over a deck free its cells. A fresh base has those cells as occupied, so they are not sent. But a backlog
was fitted on the cached base, often version 0. The replica took the free cells for a hole that was newer than the surface merged
since, and removed that surface.

## Fix

A tile with free cells that its cached base lacks is read first, which costs one read. The same mission now ends with a
`final_recall` of 0.999 and a `backlog_recall` of 0.953.

The first guess was that the redundancy filter withheld the points. Sending every buffered patch changed little (0.984 to 0.989,
on an earlier commit).

`test_backlog_on_an_old_cached_base_erases_no_surface` in `tests/nodes/scout/test_sample_delivery.py` shows it.
