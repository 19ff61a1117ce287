"""Finds people in a drone's frames, and keeps the reports and the searched floor of each tile."""
