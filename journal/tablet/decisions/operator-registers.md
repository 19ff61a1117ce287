# All operator state is one store of multi-value registers

## The problem

A marker got 201 with one copy. A wiped tablet served a partial list with 200, and a cut-off one said that it lacked nothing. Concurrent edits became new markers,
which needed a substring test and a per-disk table of merged writes, and deleted text still returned on a third disk. Numbers came from the clock: the fifth victim after a
restart was 15501. The priority region had no copy. Each record went to a quarter of all replicas, 51 at 1,000 drones, because a wiped tablet did not know who its holders were
and so had to intersect with any choice of them. A run ended as drained while its tablet lacked 166 of 300 confirmed markers.

[The design](../../../docs/operator-state.md) and the rules in `replication/registers/__init__.py` replace all that.

## Who holds the copies

| Option | Result |
|---|---|
| Any near replicas, and reads of nearly all | The old design. A write quorum of w forces a read of all but w - 1, so w grows with the swarm |
| A fixed set from the plan | Not built. With 10% destroyed, 7 holders lose their majority in 0.3% of missions, but nobody knows before launch where they land, and one floor may take all |
| A Raft shard | Not built. It needs a leader for values that commute, a second kind of entry in replay and audit, and a recovery may drop entries |
| Five holders, whose set is itself replicated | Chosen. Proposals are totally ordered and only ever added, so two tablets need no consensus. Any current holder tells a wiped tablet the set |

On `field-tower`, seed 1, the role moved six times in the first 52 s, to the replicas that landed last and nearest, and once more at 168 s. The newest complete read was never older than 6.5 s.

Shrinking was tried three ways, since `field-demo` has five replicas and no spare. Seed 2 crashes one and destroys two within 18 s.

| Rule | Result |
|---|---|
| Remove a holder after 20 s of silence | That mission lost its majority for good |
| After 6 s, one at a time | 13 of 120 random missions stalled. Four holders tolerate no more failures than three, so each false suspicion cost slack |
| After 8 s, and only to an odd count | 7 of 330 stalled: the proposal named survivors by answers that were up to 15 s old, and a proposal cannot be withdrawn |
| The same, after a fresh answer of every proposed member | Chosen. 1 of 330 stalled: two of the three were destroyed within the proposal's round trip, while the other two holders were cut off |

## Holders that lose their disks

A restart cannot be told from a rollback. Larger quorums (4 and 5 of 7) would tolerate one lost disk, and give a wrong "complete" after two. So a restarted holder has no vote until
a tablet has refilled it. Its earlier boot's answer may still be counted by a writer, which a second round trip or a lease can rule out. The lease costs a restarted holder 15 s, and
writes nothing. It compares durations on one clock only.

The price is a stall when one holder is destroyed and so many others restart that no majority is left. Letting a running tablet vouch for a disk that has all that it confirmed
would end most of those, but is wrong if a spare wrote meanwhile. It was not built.

## Finding the difference

One digest of the whole set made a restarted tablet with one new marker read everything again. Version vectors of the whole store cannot show a damaged record. A holder now numbers
its writes, and a tablet keeps a cursor for each of its boots. A restart costs 10 bytes for each write and holder.

Simulated, on the tests' small building, with markers of 500 characters. Bytes are delivered payload, and each figure is one run:

| | Before | After |
|---|---|---|
| No markers | 0 B/s | 52 B/s, with 5 replicas and with 40 |
| Saving 200 markers, 5 replicas | 47 s, 352 kB | 47 s, 678 kB: five copies instead of three |
| Saving one marker, 40 replicas | 8.8 kB | 6.6 kB |
| Restart with 200 saved markers and one new one | 48 s | 2 s |
| Wipe with 200 markers | 51 s, 583 kB | 14 s, 163 kB |

The idle traffic is what lets a cut-off tablet know that it is. On `field-demo`, seeds 1 to 9, the map was usable after 50, 50, 45, 50, 65, 60, 45, 50 and 65 s before, and after
55, 65, 55, 50, 65, 55, 45, 45 and 60 s with the store. The first three looked like a regression, but their flights had already differed: exploration took 4 to 10 s longer. On `field-tower`, seed 1, it was 245 s
and 32.2 MB before, and 230 s and 28.3 MB after, which is noise too. These missions ran with the first rule for removing holders. 1,000 drones were not flown.

## Numbers and revisions

A tablet with an empty disk and no contact cannot know which short numbers are taken. It can wait, guess or give none. The marker gets a long id from its key at once, and its number
later, in a register of its own: as an edit, the number could have undone a deletion. Numbers come from blocks of ten, which a boot claims through the quorum.

A revision is the sum of the version vector. Two disks can reach the same sum with different content, and a `DELETE` would then remove what its author had not seen. A random skip on each process's
first edit was not enough: 13 of 20 random missions repeated a revision. Every edit now skips randomly, except in the one boot that owns the first block of numbers.

## What the tests found

The random search has two tablets and a spare. It must catch five mutations. 500 new seeds passed on the final code, with 54,807 saved writes, 4,552 wipes, 1,109 rollbacks and 932 destroyed holders.

- **A new holder's reply from before its catch-up completed a read,** once the tablet learned of the installation from someone else. 90 seeds missed it; it showed when reconfigurations became seven times as frequent.
  A reply now counts only if it names the installed set.
- **Steady writes starved every replacement.** Only real processes showed it, with three HTTP clients: a destroyed holder kept its vote for 80 s, and two rollbacks then took the majority. The code waited for an instant at which
  the holders had every write. It now records the time up to which each has. In the same mission, the destroyed holder then left after 9 s. Three such
  missions, with wipes, rollbacks, destruction and outages, had 583 saved answers; no complete read lacked one, or showed a replaced text.
- Files of the previous release can hold a deleted marker with a live one's number. 7 of 120 randomly written files lost a number in the first conversion, and none does now.

## Cost

The store is larger than what it replaces: about 2,400 lines of Python instead of 1,500, with the HTTP handlers, the file format and the migration. A saved answer took 1.1 to 1.3 s at the median on real processes under faults,
where the old answer took one disk write.
