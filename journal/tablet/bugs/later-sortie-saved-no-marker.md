# A later sortie saved no marker after the loss of one holder

**Found by** an independent check of recorded incidents. With one of five holders destroyed in the first seconds, every write stayed pending.

**Cause:** only the first launch admitted holders at once. In later sorties all five had to answer.

**Fix:** `sortie` marks the first holders' launch disks, and a holder deletes the mark when it is first verified. A tablet admits marked holders at once if they are a majority,
and no unmarked disk has answered it. A wiped disk has no mark.

**Tried first:**

- To record the launch on tablet 0, as in the first sortie, fails when that tablet stands at another entrance.
- A holder that had booted by the planned launch counted at once. A review noted that this rests on the holder's clock, and an independent test found the bug again with drones that were switched on 3 s late.
- Only the first boot that a tablet had heard was admitted. A second reader restarted one holder before a majority was on, with another absent, and no marker was saved.
  A marked boot that precedes the sight of a marked majority now counts too. A restarted tablet already admitted it, so no new state is trusted.

**What remains:** a holder that is restored from its launch disk forms a marked majority with holders that were never reached. To a tablet that hears only those, and lacks the writes itself,
that is exactly a launch with lost holders. So no rule can admit the one and refuse the other. An expected failure shows it.

Two further stalls ended with it:

- Holders were never replaced while a round trip exceeded 5 s, since the probe of the new ones started again every 5 s. Its timeout now adds two measured round trips.
- Eight seconds of lost frames voided the offer of **Move markers** for 20 s more. The offer now outlasts 15 s without an answer.

**Tests:** in `tests/replication/test_registers.py`, those of later sorties, slow paths and lost frames.
