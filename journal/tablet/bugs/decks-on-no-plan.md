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

**Given levels.** A real site has no mesh, so a deck between its given levels was on no plan. A first fix drew a half level on its floor's
plan. That hid the crawl space below it, also under a hanging slab, and left out a mezzanine above a full room.

Now `viewer/decks.py` finds each level surface of 20 m² that a floor's plan omits, and it gets a plan of its own on the page, in the PDF and
as a ROS map. Adding floors was not possible: markers and the swarm's reports name floors by number, so a deck keeps its floor's. A floor is
Complete only with those of its decks that have a ceiling, since a roof that scouts glimpse from outside is such a surface too.

Flown halls with a mezzanine at about 3 m or a half level at 1.8 m get one deck each, within 0.1 m of its true level. One `field-demo` map and
two buildings of two storeys get none, and the plans of `field-demo` keep their pixel counts. It costs one more tap to see a half level, and a deck has no photograph.

**Tests:** `tests/world/test_decks.py`, `tests/viewer/navigation/test_decks.py`, and the roof decks in `tests/viewer/test_readiness.py`.
