# An upright camera in a narrow room was refused

**Found by** an independent test of the inputs. A straight walk through a room 3.5 m wide was refused without `building.up_axis`, with y up or under a ceiling of 2.05 m.

**Cause.** The room's width may be the height seen by a [rolled camera](rolled-camera-without-turns-on-its-side.md), and nothing else was considered.

**Fix.** A camera that holds its height, and sways twice as far sideways, is upright. That entry has the figures.

**Tests:** `test_upright_camera_in_a_room_needs_no_up_axis` in `tests/world/test_inferred_inputs.py`.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
