# Ordinary files were refused, and one damaged image or page cost a whole bag

**Found by** an independent test of the inputs; the SQLite case was in the project's records.

| How it showed | Cause | Fix |
|---|---|---|
| One cut JPEG or empty depth image refused the bag | Any decoding error was fatal | Skip the depth, or map in grey; warn with the time |
| One overwritten SQLite page left 28 of 60 frames | The scan ended at the first error | Look up later rows by id: at least 58 remain |
| A missing first part was not mentioned | Only inner gaps counted | Numbers start at 0 |
| `search_bounds` in UTM needed 9 x 10^11 tiles | The site offset was not subtracted | Subtract it; allow coordinates to 10^8 |
| DAE with line strips or empty triangles | pycollada drops their geometry | Remove those elements first |
| ASCII PLY with mixed faces and `texcoord` | Only binary faces were split | Split both |
| A link to a file without a suffix; `../buffers/x.bin` | The link was resolved; `..` was not followed | Keep the link's name; follow relative paths |

A TUM directory with an unreadable image is still refused: the error names a file whose line the user can remove, which a bag does not allow.

**Cost.** The eighteen earlier inputs give the same vertices. Each pass over a damaged SQLite file ends with up to 5,000 lookups.

**Left.** Overwritten raw pixels in a format without checksums are valid data to any reader.

**Tests:** `tests/world/mesh_import/test_features.py`, and `test_bag_frames.py`, `test_damaged_data.py` and `test_site_transform.py` in `tests/world/recording`.
