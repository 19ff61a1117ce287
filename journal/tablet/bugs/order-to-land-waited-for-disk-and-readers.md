# The order to land waited for the tablet's disk and for other clients

**Found by** a review against the devices' interfaces, and an independent test of the clients.

**How it showed.** With the tablet's history file on a full disk, no frame left it, and a scout flew on. After 300 abandoned requests for pictures, the order was issued 34 and 47 s late, and the server grew to 3.7 GB.

**Cause.** The order went through the server's 40 threads, the annotations' file and a polling thread. Each of three drivers held back all frames of a node whose history was unwritten. Reads had no limit, and outlasted their clients. A change of the beacons waited for their rate limit.

**Fix.** The handler stamps the order on the event loop and writes it to a pipe, before it touches a thread or the disk. The node sends a beacon at once, and writes the register itself if the file has not. The gate is in `NodeLoop.pop_commands`, and exempts tablets, whose history has only reads. Reads get 32 threads and pictures two, a batch without a client is dropped, and the excess gets 503.

**Rejected.** Letting only broadcasts pass the gate: the held frames fill the transceiver's queue, and a replica that beacons without forwarding would attract routes.

**Cost.** The 41st waiting picture and the 513th waiting read get 503. An order is usually two equal writes in its register. A disk call that hangs still blocks the node's loop, so a thread then broadcasts the order five times a second. It needs a radio that another thread may call, as the UDP radio; the simulated air advances only with its nodes.

**What remains.** A driver's own radio without `send_broadcast` sends nothing while the disk hangs. Calling `exchange_radio` from the second thread would break drivers that rely on one thread, and the loop's disk calls are too many to move. An expected failure in `tests/adapters/test_order_during_a_stall.py` shows it.

**Test.** `tests/nodes/tablet/test_order_delivery.py`, `tests/viewer/server/test_order_path.py` and `test_read_limits.py`.
