"""Corrects a drone's drifting odometry against the planes that it sees and the shared map."""
