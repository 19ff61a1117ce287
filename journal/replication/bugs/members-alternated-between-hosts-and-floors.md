# On shared hosts, a shard's members alternated without end, and each round held its writes

**Found by** the consensus search on three hosts, once it required a write in every shard.

**Symptom.** Two seeds accepted no delta for 200 s. The first guesses, the new election timeouts and a lost quorum, were wrong:
both shards had a stable leader and three in-sync members. Every submission got `BUSY`, and one member changed twice in 10 s.

**Cause.** The placer holds writes while two adjacent floors contain all members, and recruits a replica on a distant floor.
If that replica shared a host with another member, the next plan dropped it: a shared host costs 10, a shared floor 3, and the
cost of packed members applied only while writes were held. The search's client missed every 3 s in which the members were spread.

**Fix.** In a plan with hosts, that cost also applies to a voluntary move of members that are spread. Repairs are unchanged, and
so are plans without hosts. Whether link costs alone can cause the same cycle there was not examined.

**Cost.** Such a shard keeps two members on one host; all three on one host still costs more than a pack. Time and bytes were not measured.

**Tests.** `tests/replication/sharding/test_host_spread.py` uses the default timeouts. Five of its nine cases failed before, one with 20 member
changes in 200 s. Seeds 9 and 17 of `test_hosts.py::test_random_faults_cause_no_acknowledgement_on_one_host` pass unchanged.
