# Routes passed through the gaps in a single mapped rail

An independent test of the map found it. On a Complete floor, a person's route crossed one or two of three rails of 30 mm.

**Cause.** The mapped rail had gaps of two or three pixels, and a person needs two. Some were free cells. Others were
occupied cells without surface, which the viewer freed pixel by pixel, as it does beside a wall.

**Fix.** A pixel is a rail if it is occupied, with free space above, below and on both sides. Up to three free pixels
between two such pixels along x or y are unknown, on the plan and for both travelers. A door or a gap in a parapet is not
affected, since its sides reach the ground.

**Tried.** With that rule alone, one flight still had a route between the rail's end and the wall, so four pixels of rail
now also close a gap before any obstacle. And a start beside a closed gap began its route on the far side, so the line
from the start stops at these pixels too.

**Result and cost.** Over six flights, 20 of 108 queries crossed a barrier before, and none after. A true opening in a
single rail is closed if its mapped width is 0.75 m or less. Five final maps of `field-demo` had 2 to 8 such pixels each,
and a person's route to every floor.

## Diagonal, low and partly unseen rails

That rule fitted its one hall. In 20 halls with three rails each, 25 to 60 mm thick, 0.5 to 1.25 m high and at random angles, 73 of
240 queries still crossed a rail. Gaps reached several metres.

**Fix.** A rail does not end in the air. `viewer/rails.py` finds narrow surface with open height below it, fits a level line through
each such pixel, and makes the line unknown up to the next surface. A post ends it, so a gate stays open. An obstacle over 0.45 m
above all adjacent ground now also blocks a route; the limit was 0.6 m.

| Tried | Outcome |
|---|---|
| A post must reach within 0.2 m of the ground | Its foot is often lost in the ground's cell: 15 of 20 gates closed. With 0.35 m, 8 |
| Seek the post only in the rail's layer | A rail's patch can lie a layer above its post. With both layers, 3 gates close |
| Narrow means free on two opposite sides | The corners of plates became rails, and unknown space beside a rail reopened its gap |
| Any narrow pixel outside a plate | The lower edge of a ramp on `field-demo` was extended across an aisle, and a wide person reached 40 of 100 targets instead of 99 |

**Result and cost.** 4 of the 240 queries cross a rail, and none on a final map. Three of 20 gates stay closed at the end, and half
of them at 20 s. A boom without a post at its end is closed too. In 20 further halls, crossings fell from 73 to 0, and 2 of 19 gates stayed closed.

## The span between two posts

In flights with cables of 8 mm, the posts were mapped and whole spans were not. Such a span has the same cells and surface as an open gate,
so no rule on the map can close the one and open the other. A limit on the width was rejected, since gates and spans are both 1 to 2 m wide.

Routes now avoid each gap of up to 3 m on the line of two posts or parts of a rail. If they cannot, `railing_gap` and the card say so. All 7
routes through a true span, over three times, are flagged; none was before. So are 18 of 23 routes through a true gate, and 7 of 279 routes on 19 other final maps, mostly of
garages with rubble. A drone's route keeps above or below such a gap. Demanding a post at both ends of the gap missed the span before a wall. In three later flights, all 9 routes through a span are flagged.

**Open.** A rail with hardly any hit is not found, and the route through an unseen span is flagged but not refused.

**Tests:** `tests/viewer/navigation/test_rails.py`, and `test_split_levels_and_rails.py`. `test_map_limits.py` has the expected failure.

**Superseded** by [verified floor](../../model/decisions/verified-floor.md). `rails.py` is deleted. A route through a gap is unverified, and a bar that a scout has hit closes it.
