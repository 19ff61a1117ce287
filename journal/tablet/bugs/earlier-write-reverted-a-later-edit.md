# An earlier marker write reverted or deleted a later edit that was confirmed and copied

**Found by** an independent test of the tablet's fixes, on real processes: "three trapped, urgent" became "nobody found" again.

**Cause.** A regression. A write during a resync was taken for the latest one, whatever the clocks said. That held for ever, so also
when its disk came back from a backup, or after a spare tablet had been used.

**Fix.** Such a write gets a new revision when the clock is corrected, but only if no boot or pause has followed it. Otherwise the
order is unknown, and both contents stay as markers.

**Cost.** The operator may see a marker twice, or a deleted one again, and must remove one.

**Test.** `test_write_during_an_earlier_boots_resync_does_not_replace_a_later_edit`, which failed before. An existing test
modelled the clock's correction as a second boot, and now says that it is none.
