# Voids up to 1.15 m high were black, and a start in one lay on its slab

**Found by** an independent test of the map.

**Causes.** The plan chose the lowest run of two free cells, and such a void has one. The page lifted a start by 1 m.

**Fix.** A pixel that would be black shows a lower run with 0.8 m of measured headroom. The page lifts a person's start by 0.3 m, and
the planner moves it out of the ground's cell unless a surface lies above it there.

**Wrong turn.** Preferring the void everywhere cut a ramp off its dock, which turned black.

**Result and cost.** All three voids are yellow and have a route. A plan probes each pixel once more.

**Tests:** the voids in `tests/viewer/navigation/test_low_obstacles.py`.
