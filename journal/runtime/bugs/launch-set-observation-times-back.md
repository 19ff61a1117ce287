# Every launch set observation times back

**Found by** an independent test of sorties.

**How it showed.** After a full resurvey at 1000 s, a sortie with a region set all 31 other tiles back to the first flight, and listed them as not compared.

**Cause.** A new leader knows only the times of a tile's deltas, and not the sightings that changed nothing. The tablet took whatever time the leader sent.

**Fix.** While a tile's digest is unchanged, the tablet keeps the later time of each storey. After a restart, the stored times belong to the view that it held at its last status.
That alone was too little: 6 of 18 tiles got a delta on the way to the region, and 5 of them fell from about 530 s to under 20 s. So an earlier sortie's times also pass to a successor
that adds at most 15% of the surface. The squares that it adds have the leader's time, since a restored delta may be of any age.

**Cost.** None on the air or on the disk.

**Not fixed.** The sightings are only on the tablets that heard them. A tile with much new surface, or a tablet that was off or wiped, has the leader's earlier times, so its floor looks older than it is.

**Test.** `tests/missions/test_launch_metadata.py` and `tests/nodes/tablet/test_tile_times.py`.
