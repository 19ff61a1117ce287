# A robot's own bumper became obstacles along its track

**Found by** an independent test of the inputs: 2.95 m² of bare floor was occupied in the ROS map, with no warning. It is 0.00 m² now.

**Cause.** Only speckles were filtered.

**Fix.** `body_mask.py` clears the pixels whose depth is constant over 24 frames, spaced by travel, and whose position another frame sees
through. It runs with the declared poses before the fits, and again with the fitted ones.

| Rule | Outcome on generated drives |
|---|---|
| Constant depth alone | Not built: it erases the floor under every ground robot, and a wall that it follows |
| Also seen through, by all rays within 0.04 rad | Erased a rail of 30 mm beside the track (up to 167 of 4,800 pixels). From far behind, rays pass on both sides of it |
| Only frames in which the object would be 2 pixels wide count | The rail stays. Up to 22 pixels at the image's edge were erased, and parts of the bumper stayed |
| No evidence at the image's edge; the mask grows by 0.2 rad into constant pixels of similar depth | Four parts are covered, and no rail or wall is erased. A pitch error of 3 degrees erased the floor |
| **The rays within 0.09 rad must pass** | The floor stays up to 4 degrees. At 5 degrees, up to 1,340 pixels of it become no reading |

**Left.** Moving parts, parts one pixel wide, and parts just above the floor. An error only removes readings, so it marks nothing as free.

**Tests:** `tests/world/recording/test_body_mask.py`.
