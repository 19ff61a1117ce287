# A recording from a rolled or downward camera was mapped on its side

**Found by** an independent test of the inputs. Bags with a portrait camera, a downward camera and a NED world gave rooms 6.2 to 7.2 m high instead of 2.6 to 2.9 m, with "No warnings". REP 105's `earth` frame gave a tilted room of 6.8 m.

**Cause.** The up axis came from the assumption that image rows are level, which overruled the bag's declaration. A NED name only withdrew "z up". The tf root was always the world.

**Fix.** A bag declares z or -z, which holds if its tracked body is level. A second clue checks every answer: the axis about which the camera turns is the world axis that stays constant in the camera's frame. It can confirm another axis (with a warning), or refute the guess (a refusal that names `up_axis`). The chain stops below a frame one Earth radius away.

**Options not taken.** Always trusting REP 103 would turn y-up motion capture on its side. Surface normals cannot decide, since a box-shaped room has planes along all three axes. The turn axis alone would refute z for a camera that only pitches, so z is refuted only with travel along it. The name `earth` alone is not enough, since it may be a level root.

**A wrong guess.** At first the image rows and the turn axis together overruled a level body. That turned 1 of 40 random mounts and flights: a rolled camera that only pitched. Without travel along z, that case is now refused.

**Cost.** The eight earlier generated bags give the same points, in 1.9 to 3.9 s before and 2.0 to 3.8 s after. A run of an earlier release is scored by trying each axis until its grid and stations match; a portrait run of the third release was scored that way.

**Left.** A rolled camera that never turns, in a format that declares nothing, gives no clue.

**Tests:** `tests/world/recording/test_bag_frames.py`, `test_site_transform.py`.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
