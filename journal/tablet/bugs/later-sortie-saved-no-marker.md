# A later sortie saved no marker after the loss of one holder

**Found by** an independent check of recorded incidents. With one of five holders destroyed in the first seconds, every write stayed pending.

**Cause:** only the first launch admitted holders at once. In later sorties all five had to answer.

**Fix:** a later sortie launches at a planned time. No answer from before it confirms a write, so a holder that has booted by then has no predecessor that matters, and counts at once.
To record the launch on tablet 0, as in the first sortie, would fail when that tablet stands at another entrance.

**Cost:** writes are pending until the launch, also if the drones are on earlier.

Two further stalls ended with it:

- Holders were never replaced while a round trip exceeded 5 s, since the probe of the new ones started again every 5 s. Its timeout now adds two measured round trips.
- Eight seconds of lost frames voided the offer of **Move markers** for 20 s more. The offer now outlasts 15 s without an answer.

**Tests:** in `tests/replication/test_registers.py`, those of later sorties, slow paths and lost frames.
