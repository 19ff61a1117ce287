"""Devices for `tilemesh node`: a UDP radio, a MAVLink autopilot and a ROS 2 depth camera."""
