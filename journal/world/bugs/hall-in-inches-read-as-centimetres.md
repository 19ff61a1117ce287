# A tall hall in inches was read as centimetres

**Found by** the seeded test of units. A hall of 7.6 m is 300 inches high, and became a room of 3 m.

**Cause.** Only the room height selected centimetres.

**Fix.** Centimetres also need slabs of 14 units; ordinary slabs have 6 to 12 inches. A single skin has no slab, and is refused. The sample tunnel measures 16.5, and still loads.

**Cost.** Of [336 seeded files](high-hall-read-on-its-side.md), 22 had a wrong unit before and none after. Single skins and thin slabs in centimetres need `scale`.

**Left.** Slabs over 14 inches pass for centimetres. Refusing all centimetres would refuse the sample tunnel.

**Test:** `test_hall_in_inches_is_refused` in `tests/world/mesh_import/test_axes.py`.

## Thick slabs

[Walls and doors](furniture-sets-the-unit.md) are now checked too, so a hall with thick slabs alone is refused.
