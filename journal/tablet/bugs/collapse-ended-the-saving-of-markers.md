# One collapse ended the saving of markers

Found by an independent check on real processes. Three missions destroyed every replica on two adjacent floors of four. The shards resumed after the operator's
recovery, and lost no acknowledged delta. In two of the three, the collapse also took the majority of the five holders. Every later marker stayed pending, and a restarted
tablet would never have served a route again. No seeded search showed it, since each keeps a majority of the holders running.

| Option | Result |
|---|---|
| Keep a majority off any two adjacent floors | Not built. Five holders cannot do that in a building of two or four floors, and elsewhere one of them is four floors from the tablet |
| Replace the holders after a timeout | Not built. A tablet that is only cut off would then report complete reads without another tablet's markers |
| Let the operator replace them, as for a shard | Chosen |

Registers merge, so this recovery needs no epochs in versions and no restoration: it only installs a set without the old one's quorum. The offer waits until every
new holder has the tablet's writes. Its id is random, so an approval on an old disk, or from an earlier outage, starts nothing.
