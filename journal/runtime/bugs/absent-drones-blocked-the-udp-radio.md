# Absent drones blocked the datagrams to present ones

**Found by** a review of the adapters against the autopilots' and ROS's source.

**How it showed.** In a network namespace with a veth pair, 99 absent addresses and 2 beacons a second, 102 of 500 datagrams reached the one present node. Sends failed with `EAGAIN`.

**Cause.** Linux charges a datagram that awaits ARP to its socket for about 3 s, and all peers share one socket.

**Fix.** The buffer is as large as the system allows, and addresses not heard for 5 s get only half of it, in random order. The same experiment delivers 500 of 500.

**Rejected.** Only raising `SO_SNDBUF`: `net.core.wmem_max` limits it, by default to twice the usual size.

**Cost.** One `ioctl` for each datagram to a silent address.

**Test.** `tests/adapters/test_peer_rules.py`.
