# A tablet proves that it has an earlier sortie's markers, or says that it may lack them

## Problem

[An independent check](../../testing/decisions/check-of-operations.md) found a tablet that lacked a saved victim while `may_lack_markers` was false. Each sortie's holders start empty, so a complete read
of them says nothing of earlier sorties. The same held for a tablet that was off, cut off, wiped, restored from a backup, or first started later.

Reading the code showed two losses of the same origin:

- A marker could be confirmed in a sortie's last seconds, before any other tablet had polled. One lost tablet then took it.
- The disks of holders that had come home were read for their logs, but not for their markers.

## Options

| Option | Verdict |
|---|---|
| Complete if the last read was near the end of the radios | Wrong by up to one poll interval, and it rests on the clocks |
| Complete once every tablet has saved its own writes on the new holders | A destroyed tablet would keep the warning on for ever. A backup looks like a tablet that was off, and a spare may have had the same id |
| Load the registers with the checkpoint | Helps only if the launching tablet has them, and proves nothing |
| **Close the registers with a write, and pass that proof on** | Chosen |

## Decision

From the closing time, a tablet writes a certificate that names the current sortie. A tablet that has seen it confirms nothing more. To save a write is to store it on a quorum and then read that quorum,
so either the marker's author sees the certificate, or the certificate's reader sees the marker. The clock only starts this; it is no part of the proof.

A tablet for which a certificate is saved records the named sorties in its markers' file, in the transaction that stores the writes. So an old copy of the file has the old record too.
In a later sortie, it writes a certificate for the earlier ones once all its writes are saved on the new holders. All certificates share one key, and each sortie's supersede the earlier ones.

The logic runs where the file is written, like the claims of numbers. That removed the race in which the node did not know whether the file had been loaded. A run without a page sends nothing more.

If no tablet was in contact at a closing time, nothing can tell what was saved. The warning then stays until the operator dismisses it.

`run` and `simulate` also load the markers of landed holders onto the next sortie's holders. That does not end the warning, since the landed disks need not be a quorum.

**Price:** markers are pending in a sortie's last 60 s, as they are between sorties.

## Checks

`python -m testbed.replication.registers FIRST_SEED SEED_COUNT 3` flies three sorties whose radios stop from 5 s before to 30 s after the closing time. Between them, a third of the tablets' files are lost or rolled back.
After every step, each tablet must have every confirmed write of each sortie that it does not name, and at the end all tablets must name the same sorties. 140 seeds passed, in which 96 of 280 earlier sorties ended as covered. A first 60 with more faults passed too, but covered only 10 of 120, and so showed little.
One mission on real processes, with an HTTP client on each tablet and a checker by another author, passed with 152 complete and 19 partial lists.

| Mutation | Found by the search |
|---|---|
| No sortie is ever named, as before | On the first seed |
| Tablets go on confirming after the certificate | Within five seeds |
| The certificate does not wait for the writes that it covers | **Not in 40 seeds.** Markers are sent before certificates anyway, and the search writes no decisions. A direct test covers it |
