# A tablet's statuses grew by 3.7 GB in 72 hours, and each check read all of them

**Found by** a review against other systems' bounds, and in `incident`, whose tablets had 500 MB after two sorties.

**Cause.** A status of 240 drones has about 15 kB, and every one was kept. Every 15 s, the node's loop checked every page: 0.15 s after six hours, and after some 70 hours more than the 5 s that count as a pause.

**Fix.** Statuses that are over an hour old are thinned to one in 5 s, the longest gap that does not read as an outage. A database of over 32 MB is checked in parts: the schema, the small tables, the newest views, and the next 256 statuses and 2,048 views.

**Not chosen.** One status a minute would need a record of outages, and so a new format. Compression would too.

**Cost.** The time slider has steps of up to 5 s before the last hour. In a large database, damage to an old page is found after hours instead of 15 s, and the indexes are checked only at a start.

**Measured.** With six hours of statuses, a check takes under 0.01 s. 72 hours should give 0.8 to 0.9 GB of statuses; that was not flown.

**What remains.** Views and every node's telemetry still grow with time.

**Test.** `tests/nodes/tablet/test_database_growth.py`. Its tests of thinning and of the check's work failed before.
