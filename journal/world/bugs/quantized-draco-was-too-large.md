# Quantized glTF under Draco was 32,767 times too large

**Found by** an independent test of the inputs, with `gltf-transform quantize` and then `draco`. Texture coordinates were wrong too.

**Cause.** trimesh divides a `normalized` accessor by the maximum of its array's type. DracoPy returns 16-bit positions as floats, and other attributes as 32-bit integers.

**Fix.** A handler restores the declared type after decoding, and each primitive has its own accessors. Files of that tool, with a texture or with vertex colours,
now have the bounds and the mean colour of their originals.

The same test found that glTF 1.0 was refused with an `AttributeError`. The refusal now names the version.

**Tests.** `tests/world/mesh_import/test_gltf.py`.
