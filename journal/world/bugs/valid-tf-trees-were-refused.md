# Bags with an inverted tf tree or a long mast were refused

**Found by** an independent test of the inputs.

| Bag | Cause | Fix |
|---|---|---|
| The world is a child of the body, as on legged robots | Only the camera's ancestors were searched | `world_frame` may lie below one of them. Without that key the refusal names it, since a moving child could as well be a tracked object |
| `PoseStamped`, and a mast that extends by over 1 m | Any transform with that range passed for the tracker | A straight joint below `base_link` may extend by 3 m |

Variants of both were not refused, and gave 37 of 148 frames, up to 107 degrees off, with warnings: a gimbal on such a body, and an arm that reaches
over 1 m. The joint passed for the tracker. Each is now refused with its key, with which all frames are exact. My first fix also accepted a wheel as `world_frame`.

**Tests.** `tests/world/recording/test_bag_trees.py`.
