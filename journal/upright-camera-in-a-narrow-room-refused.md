# An upright camera in a narrow room is refused

**Found by** an independent test of the inputs. A straight walk through a room 3.5 m wide is refused without `building.up_axis`, with y up or under a ceiling of 2.05 m. At 4.5 m it loads.

**Cause.** The room's width may be the height seen by a [rolled camera](rolled-camera-without-turns-on-its-side.md).

**Open.** No fix was tried. A looser rule risks mapping that camera's room on its side.

**Tests:** `test_upright_camera_in_a_room_needs_no_up_axis` (xfail) in `tests/world/test_inferred_inputs.py`.
