# An incident lost acknowledged deltas, or stopped acknowledging

**Found by** the authors' and an independent tester's reading of the archive. Each case now has a mission that shows it.

| Case | Cause | Fix |
|---|---|---|
| Every tablet is cut off in the first half of the radio time | An acknowledgement stood for copies on replicas, all of which end | It waits for the archive from the launch on |
| A tablet is wiped or starts late, and the older ones are lost afterwards | It fetched only the present sortie's logs | Tablets copy ended sorties from each other |
| A recovery follows the loss of every up-to-date replica | The tablet merged its views, and ignored its archive | It restores the committed deltas of superseded logs |
| One of two tablets cannot write its archive | A leader waited for both | The request says so, and that tablet does not count |
| An archive ends in entries that a later leader has replaced | The checkpoint included them, so no other tablet's log had its prefix, and none could offer what it lacked | Only committed entries count |
| A new leader has had a request of only one tablet | It counted only the tablets that had asked | It counts all that have a route |

## Acknowledging only what is archived

This had been rejected for the scouts' memory: a scout keeps the samples of a withheld delta, and frees them only after its caches. But it keeps them for a collapse,
after which it can submit them again. When the radios stop, so does the scout. A status of its own, `UNARCHIVED`, lets it free them at once, and keep about 500 bytes.

- **Wrong guess:** that the rule alone would do. The archive began only once the map had stopped growing, and a fault test then had 25 acknowledgements instead of over 100.
  A tablet now archives at 6% of its bit rate whenever it accepts refinements.
- A scout's interval between queries grew with the age of its oldest withheld delta, to 30 s. It now restarts with each acknowledgement, and shrinks toward the closing time.
- An acknowledgement counts a tablet's *committed* end. So no uncommitted entry is ever needed, which removed the fifth case without a rule for branches.

The audit could not verify reads of versions that only the lost replicas had. The harness now keeps those logs for it, as it keeps a wiped tablet's map for the scorer. They count as no copy.

**Cost.** A tower of 12 floors with 80 drones, 12 that joined, two tablets and 400 s of radio time was usable at 165 s, as earlier runs with one tablet were. But each tablet archived only
2.2 kB/s, with one request of 1.5 kB for each shard in flight and its relays at 75% load. The archives ended 44 and 110 entries short of 5,484, and scouts got 3,961 acknowledgements.
That radio time is below the flight time plus two minutes. Untried: larger segments, and one acknowledgement for all of a scout's deltas in a shard, instead of a query for each.

## Copying

A tree of log entries is determined by the last index of each term. So a tablet sends those, and gets the next segment that it lacks; no state is kept about a peer.
Checkpoints are 4 to 15 times the size of the logs, so it copies the oldest sortie first, fetches only the origins, and rebuilds each state.

A tablet that was wiped after 20 small sorties copied 10 of them in 65 s: the transfer is bound by round trips, at about 2.5 kB/s.
**Wrong guess:** that the present checkpoint could wait for the logs. It was two thirds complete at the end, so the next sortie started from old states, and the other tablet had to restore
ten sorties of those tiles. Both transfers now run together, with chunks of 4 kB instead of 1.5. In the same incident, the next sortie then restored nothing, and the tablet
had all 22 sorties at its end.

**Tests.** `tests/missions/test_archive.py` and `test_sorties.py`.
