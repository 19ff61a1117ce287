# One tap on the map could save a victim, or turn a route into a drone's

**Found by** an independent test of the page on a phone's screen, without any fault.

**Cause.** With the panels hidden, a tap brings them back when the finger lifts. The browser then sends that touch's click to whatever
lies under the finger.

**Fix.** The map cancels its `touchend`, so the touch causes no mouse events at all. The guard against double taps now records the
release, since there is no click. Dropping only the click would have left `mousedown`, which moves sliders and the focus.

**Cost.** None.

**Test.** `tests/viewer/page/test_map_taps.py`, which failed before in both orientations.
