# A refused command landed the flying drone for good

**Found by** an independent test of the clients and connectors.

**How it showed.** `tilemesh node --devices` was typed again beside the running node. It exited with 2, and sent `NAV_LAND` first. The running node took that for an operator.

**Cause.** The autopilot was opened before the radio's bind and the node's lock, and closing it lands the drone.

**Fix.** `hardware.claim_node` checks and locks the files, the radio and the camera are opened next, and the autopilot last. A name in the abstract socket namespace keeps a node of another directory or id from the same connection.

**Cost.** None. Datagrams that arrive while the devices start are discarded, since their launch beacons would carry an old time.

**Test.** `tests/adapters/test_refused_commands.py`.
