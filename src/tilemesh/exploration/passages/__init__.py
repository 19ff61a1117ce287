"""Boxes of free space through the slabs, which drones share so that followers change floors fast.

A level camera finds an opening only from nearby, and sees the way through it only on a slope. A
passage tells a follower where an opening is, and that it may fly through at any slope.
"""
