"""The flight controller for a PX4 or ArduCopter autopilot. It needs the extra `mavlink`."""
