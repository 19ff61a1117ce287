# A recorded beacon created a route to a destroyed relay

A review of the project's records found it. Beacons that were replayed a minute after their sender's loss restored its routes, and a
replayed broadcast was delivered again.

**Cause.** A tag proved the sender but not the time, and a node remembered only its last eight tags.

**Fix.** Each broadcast carries a logical clock, which starts at 0 on boot and skips to any later value that it hears. A node refuses
a timestamp that is about 9 s old, or no newer than its sender's last. A restarted relay catches up with the first beacon that it hears.
A scout sends no beacons, so it would stay ahead of relays that all restarted: if it hears only old timestamps, it sends its own.

Two options were not built. A counter per sender does not cover a sender that the node has never heard. A handshake with every
neighbour does, but a scout has six links, and 48 replicas that launch together would need 1,128 handshakes.

**Cost.** Four bytes in each broadcast, whose payload limit falls from 242 to 238 bytes.

**What remains.** A node at first [believed a recording after its boot](new-boot-believed-replayed-beacons.md). A beacon that is carried elsewhere within 9 s nominates a link, whose handshake then fails.

**Tests.** `tests/network/test_replay_protection.py`, and the three tests of replays in `tests/network/test_mesh_limits.py`.
