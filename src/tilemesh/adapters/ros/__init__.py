"""The sensor for a ROS 2 depth camera, without a ROS installation. It needs the extra `ros`."""
