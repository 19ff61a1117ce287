# A late host's scouts never wrote

A mission of two planned scouts acknowledged nothing when its host started 6.8 s late. In the simulator, with all drones down for
the first 6.8 to 12 s, the scouts wrote nothing in any of six runs of 40 s. There were two causes.

- **Offers do not meet.** Each scout sent its surface points to the target of a shard's route. That is any member that has served a
  read, so two scouts used different replicas for the whole mission. That remains. Trying the next member until one answers
  got both scouts points in five of five runs, but only one run had a write, since their recent points seldom match. It also failed
  the test of four scouts with a small sensor, so it was dropped.
- **A late first boot counted as a restart,** although it has no correction to forget. A node process with no telemetry from an earlier
  boot now counts as a launch. A replaced host has no telemetry either, so this holds only for exact odometry, in the first 30 s.

A later host, or one with drifting odometry, still depends on a map or on two scouts that see the same walls.
