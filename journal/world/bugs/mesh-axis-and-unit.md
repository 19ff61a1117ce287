# Meshes got a wrong up axis or unit without a warning

**Found by** an independent test of the inputs, and the project's records. A flat without a ceiling became a tower of 10 m, a 60 m hall in centimetres was 6 m long, a z-up GLB stood on edge, and feet passed for metres.

**Cause.** Either facing area or extent decided the axis, even against the other. A declared axis was never checked. The first unit with a plausible room height won, even if another fitted too. A DAE node's own unit was ignored.

**Fix.** Room height is a third clue: it decides between area and extent, and vetoes a lone one. Tubes are refused unless they lie along x with z up. A declared axis that the geometry contradicts gets a warning, or a refusal if it stands a flat mesh on edge. Room heights that two units explain are refused, and so is a nested DAE unit or axis.

**Options.** Refusing every conflict of area and extent would refuse each tower. Refusing all rooms over 6.5 units had been rejected since it refuses warehouses in metres; slab thickness now keeps those with slabs of 0.14 to 0.32.

**Cost.** The five samples and five earlier generated meshes give the same vertices without new keys; the garage's world took 14.6 s before and 15.4 s after (one run each, on a loaded host). Halls in metres without such slabs, and rooms under 2 m in centimetres or millimetres, now need `scale`. Runs of the third release on a misread flat, a house in feet and a z-up GLB were scored again from their `truth.ply`.

**Left.** A y-up corridor 2 m wide and 3 m high is the same file as a z-up tunnel 3 m wide and 2 m high, which must load. A hall of 7.6 m in inches has the height of a 3 m room in centimetres.

**Tests:** `tests/world/mesh_import/test_axes.py`, `test_mesh_features.py`.
