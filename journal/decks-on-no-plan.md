# Split levels and roof decks were on no plan, while the building was Complete

**Found by** an independent test of the map. Of four decks 1.6 m apart, one was solid black and one solid red. A roof deck
with a parapet of 1.1 m was no floor at all.

**Cause.** The mesh survey discarded every surface within 2 m of a chosen floor, and looked for walls 1.25 m above a
surface. It also dropped any mezzanine under 15% of the largest floor, and the low end of a tilted deck.

**Fix.** A second pass adds a floor for each connected surface of 20 m² that is over 1.2 m from all levels. An open one
must lie above a room, and have a parapet or a way indoors. With `floor_levels_m` set, the same pass gives a warning.

Showing such decks on the nearest plan was considered and not built: a plan has one surface for each position, and
completeness, reachability and ROS maps are per floor.

**Wrong turns.** Counting tilted open surfaces made floors of a collapsed roof and of a tunnel's outer skin, whose arch
seemed to lead to the ground. A roof deck must be level, and its way down at most 45 degrees.

A mapped roof then stayed at 28 to 57% explored, with the missing ceiling already excused: the air beyond the parapet was
an opening. On a top floor with hardly anything above head height, it is none. Four such roofs now read 96 to 100%.

**Cost.** More floors mean more sectors, and more nominal slabs for the radio. Exploring one split level took 50 s instead
of 30 s, and one roof deck 90 s instead of 95 s. Generated buildings and the sample meshes keep their floors.

**Given levels.** A real site has no mesh, and a deck between its given levels was hidden by the crawl space below it, or red. A plan
now shows a level deck of 4.5 m across that lies 1.2 to 2.2 m above it, if that has more headroom than what it hides. Three flown garages
show all their half levels. Adding floors on the tablet was not built: markers and the swarm's reports name floors by number. A mezzanine
above a full room is still on no plan (`tests/viewer/test_map_limits.py`).

**Tests:** `tests/world/test_decks.py`, and the roof decks in `tests/viewer/test_readiness.py`.
