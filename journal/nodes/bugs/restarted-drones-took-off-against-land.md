# Restarted drones took off against the order to land

**Found by** an independent test of the clients and connectors.

**How it showed.** `land` was saved and confirmed. All nodes restarted, the tablet 30 s after the drones, and all three scouts flew beside three running replicas. Scouts that joined a sortie ignored a `land` from their countdown.

**Cause.** A restarted drone took 8 s of silence for the absence of an order, and only a tablet published the stored one. At 30% loss, both beacons with the order could be missed even beside a relay that had it. Joined scouts dropped orders from before their own launch.

**Fix.** A drone takes off only once its order is confirmed. A tablet confirms it after reading a majority of the holders or giving an order, and a drone that has started asks the tablets until one answers with the order. Holders publish their stored order at a restart. Joined scouts obey the order of the sortie that they join. A node that restarts during its autopilot's landing counts as landed.

**Rejected.** Only storing the order on each replica: a scout alone, a wiped replica or one that was off would still take silence for permission. Trusting a tablet's disk after a timeout: it may be an old one. A flag in the beacons: the one bit that looked free marks every broadcast, so each beacon confirmed, which the test of a wiped tablet showed. Asking any confirmed neighbour: one that had flown out of contact missed the order, and released the drone.

**Cost.** A query from each drone that has started, repeated after 1 to 8 s until it is answered. A drone that restarts on the ground stays there while it reaches no tablet. After a restart of all nodes, none takes off before a tablet is back, and without a majority of holders only after an order and its withdrawal.

**Test.** `tests/nodes/tablet/test_order_delivery.py`.
