# Surface that was found late was announced as a change

**Found by** a test of the page. A second survey of `field-demo` announced "New debris" in a stairwell where nothing had fallen, and the
sample duplex announced "0 m² of mapped surface are gone".

**Causes.** Rays cross only a part of a free cell that borders on unknown space, so a closer look can find surface in it. A single freed cell counted as
a hole although the cell above or below it was unknown, and its 0.25 m² were rounded to 0.

**Fix.** Debris needs all 26 neighbours to have been known for 20 s, and a hole needs free space on both sides. Small areas have decimals.
The false clusters had 9 to 12 columns, against a threshold of 8, and now have at most 5. A true collapse went from 51 columns to 49.

**Tests.** The two tests of unknown neighbours in `tests/viewer/test_changes.py`.
