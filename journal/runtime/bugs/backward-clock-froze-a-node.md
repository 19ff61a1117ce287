# A driver's clock that was corrected backwards froze its node

**Found by** an independent test through the hardware API.

**How it showed.** The tablet's map stood still for 80 s while its tiles were current. A replica took no writes, and was not replaced.

**Cause.** A node's time never decreases, so it stood until the driver's clock had caught up, and no timer fired.

**Fix.** A backward step of over 2 s is added to the node's time offset. The software transceiver's retries, which use the
driver's clock, no longer wait for it either.

**Cost.** The node keeps its earlier, fast time. At first that also [ended its mission early](corrected-clock-ended-a-hardware-node.md).

**Test.** `tests/cli/test_driver_clock.py`, which failed before.
