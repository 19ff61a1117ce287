# Hosts with equal UDP ports heard nothing

**Found by** an independent test of the clients and connectors.

**How it showed.** Every frame between two nodes with one port on different addresses was dropped.

**Cause.** The link recognized its own broadcasts by the source port alone.

**Fix.** Only a datagram on the broadcast socket with the node's own id is an echo.

**Cost.** None.

**Test.** `tests/adapters/test_peer_rules.py`.
