# A marker's id is its key, and its number has one issuer

## Problem

A marker's id was its number, and the number was computed from all writes that a tablet knew. So both changed when a tablet learned more:
[a deletion removed another victim](../bugs/deletion-removed-another-marker.md), and [saved markers changed or shared their numbers](../bugs/marker-numbers-changed.md).

## Decision

- The id is a hash of the `Idempotency-Key`. It is the same on every disk, with no agreement. Markers of earlier releases keep their number as their id.
- Each sortie has its own sequence of blocks of ten, which the tablets own in turn. Claims remain only among the boots of one tablet.
  A sortie that has used its 1,000 numbers continues 100,000 higher, and not in the next sortie's range.
- **Move markers** writes a claim 1,000 to 9,000 numbers further on, at random. All tablets continue after it.
- Once a marker is saved, its number is written as final. That costs one write of about 35 bytes for each marker and holder.
- Only the tablet that added a marker gives it a late number. That number is shown once it is final, which takes two saved writes.

## Options for a late number

| Option | Verdict |
|---|---|
| Any tablet, the lowest wins | The bug |
| Its own tablet, shown once saved | Two boots of one tablet can both save one. The search finds that with a spare, and it is kept as a mutation |
| The same, and no number if there are two | Safe, but such a marker never gets one |
| Any tablet, agreed in rounds | The two sides of **Move markers** have no common quorum, and could both decide |
| A hash of the key | Needs six digits for every marker after a restart, and still collides |
| **Its own tablet, agreed in rounds** | Chosen |

Sorties have no common quorum either. So a marker of an earlier sortie gets no late number while that sortie's writes may be missing.

## What remains

- One key that is sent to two disks without its `number` gets two. If each is made final before the other arrives, the lower wins. To exclude that, every new marker would have to
  wait for a second quorum before its 201. The page always sends the number.
- Two copies of one tablet's disk issue the same numbers under `view`, as nothing connects them. Both markers keep theirs, and have different ids.
- Two recoveries of one tablet that know nothing of each other can draw overlapping numbers, out of 8,000.

## Checks

`python -m testbed.replication.registers` now requires that no id changes, and no number of a saved marker. It adds markers under `view` between sorties, and has a mode with recoveries.
