# A glTF skin in its bind pose got the whole building refused

Found by an independent test of the input changes, before their release. A house with one rigged figure was
refused, although the skin moved no vertex.

**Cause.** Every node with a skin counted as deformed.

**Fix.** A skin is accepted if each joint's world matrix times its inverse bind matrix equals the mesh node's
world matrix, which is the one that trimesh applies. Other skins are still refused.

**Test.** `test_skin_in_its_bind_pose_is_read`, `test_skin_is_compared_with_its_inverse_bind_matrices` in
`tests/world/test_input_regressions.py`.
