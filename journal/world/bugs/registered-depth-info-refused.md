# A depth camera's own calibration was refused if it named the colour frame

Found by an independent test of the input changes, before their release. `/camera/depth/camera_info` was
refused for `/camera/depth/image_raw`, although the colour camera had its own topic.

**Cause.** The check for another camera's calibration compared its frame with those of all images.

**Fix.** Only images in the calibration's namespace are compared. Comparing with the selected colour
calibration was considered and dropped: there is none with `color_topic = ""`.

**Test.** `test_own_camera_info_may_name_the_color_frame` in `tests/world/recording/test_bag_frames.py`.
