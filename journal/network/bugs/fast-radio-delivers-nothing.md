# On several shared channels, a faster radio delivered almost nothing

An independent test of the mesh found it: at 2,000 kbit/s with 127-byte frames, at most one delta was acknowledged in 50 s.

**Cause.** A receiver left the session channel after a silence of a quarter of a frame time. The sender starts only after its
turnaround of 0.2 ms, which does not shrink with the bit rate, so the receiver had always left.

**Fix.** The silence timeout is at least two carrier-sense intervals, 0.5 ms. That changes nothing for frame times of 2 ms or
more. A larger share of the frame time would only have moved the failing bit rate, and was not tried.

**Test.** `tests/network/test_turnaround_time.py` sends 40 messages over two hops with four radios of 2,000 to 54,000 kbit/s. None
arrived before, and all do now. The first case, on real processes, now acknowledges 198 deltas.
