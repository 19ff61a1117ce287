# Oversized meshes crashed or hung instead of being refused

**Found by** an independent test of the inputs. Two million faces under an address limit of 2 GB gave a traceback or a segmentation fault. A small DAE with 75 million instanced faces was not refused within 60 s.

**Cause.** Only the volume was counted against memory, after loading. DAE instances were listed before they were counted.

**Fix.** Faces are counted on the node graph, each node once: the refusal takes 2 s. The face count is checked against memory as soon as it is known.

| Peak address space | 2 cores | 32 cores |
|---|---|---|
| 6,912 faces | 0.83 GB | 2.95 GB |
| 1,769,472 faces | 1.99 GB | 4.25 GB |

**A wrong guess.** An estimate from faces alone passed on two cores, and still crashed under 3 GB on 32, where each further core reserves 71 MB. The estimate is 0.7 GB, 1 kB a face, and under an address limit 72 MB a core.

**Cost.** It exceeds the measured peak by up to a third, so a mesh that barely fits is refused.

**Tests:** `tests/world/mesh_import/test_features.py`.
