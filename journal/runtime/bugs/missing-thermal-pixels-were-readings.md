# Missing pixels of an integer thermal image counted as readings

**Found by** an independent test of the fixes to flight and findings.

**How it showed.** A person passed through a part of a `mono16` image that was 0. Nobody was listed, and 62% of the floor under the person counted as searched.

**Cause.** 0 became -273 °C, which is finite and so no gap. A driver's image had no lower limit either.

**Fix.** The ROS sensor turns 0 K into NaN, and the driver's filter does so below -100 °C. The sensor also hid how coarse a thermal camera is, by repeating its pixels to the depth image's size. It now returns only as many as the two focal lengths give.

**Cost.** None.

**Test.** `tests/adapters/test_thermal_gaps.py`.
