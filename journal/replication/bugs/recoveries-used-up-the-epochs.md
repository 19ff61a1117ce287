# Repeated recoveries used up a shard's epochs, and `recover` still announced a takeover

**Found by** reading, and shown by an independent test on separate processes: the 35th recovery of a stopped survivor exited with 0, and had no effect.

**Cause.** A stopped survivor skips a random number of epochs, in case its disk is an image that has begun the next one before. That was up to 256 of 4,096.

**Fix.** It skips up to a sixteenth of the remaining ones. `recover` refuses a shard that has no more than three epochs left per replica.

**Cost.** After many recoveries, a block image is likelier to draw the same epoch twice.

**What stays.** Versions have 32 bits, so the epochs still end. The tablet's offer does not check for that.

**Tests.** Those of sixty recoveries and of free epochs in `tests/replication/test_override_validity.py`.
