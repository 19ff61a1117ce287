# Replicas that waited on the ground for their first waypoint never took off

An independent test of the hardware interface used drivers that report `WAITING`, and then `LANDED` until they get a waypoint. The
scouts flew. All replicas stayed at the entrance, with every copy of the map.

## Cause

The simulated airframe takes off by itself, so the navigator took any landed replica for one that had restarted at its station.

## Fix

A landed replica takes off for its planned station if it was `WAITING` in this boot, or if it is at the entrance and its station is
not. [The return to the planned floor](replicas-stayed-at-the-entrance.md) was not enough: it needs 10 s of contact, and ignores
stations on the entrance's floor. We rejected flying after every restart, which would interrupt a relay for nothing.

## Test

Both cases of `test_replicas_that_wait_on_the_ground_fly_to_their_stations` failed before.
