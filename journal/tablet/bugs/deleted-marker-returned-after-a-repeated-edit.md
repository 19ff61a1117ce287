# A deleted marker returned under a new number after a repeated edit (narrowed)

**Found by** an independent test of [the merge of concurrent edits](concurrent-marker-edits.md), on real processes with one tablet.

**How it showed.** The tablet was restored from a backup, and an edit that replicas already held was made again. When the marker was
deleted later, it was back within 3 s. A later edit brought the old text back likewise.

**Cause.** A concurrent write with the winner's content needs no second marker, so the merge dropped it and kept no note of that. The tablet
merges all records that it has read four times a second, and the write no longer equalled the winner. An outdated copy of a write that had
become a second marker became a third for the same reason.

**Fix.** The tablet's settings hold, by marker and writer, the last revision of a concurrent write that this disk has merged. That write and its ancestors are skipped,
unless it has become the disk's own record: a first version of the fix skipped that too, and lost a merged retry's text.

**Cost.** About 40 bytes on the tablet's disk for each marker with a conflict. No record or message changes.

**Still open.** Only the merging disk has the note. Another disk that holds the write, or reads an outdated copy of it, still adds it as a marker. The note
could go into the marker's history, but that record can arrive without the second marker, and the other disk would then drop the only
text. In 200 random merges of three disks with outdated copies, replaced texts that stayed fell from 259 to 217; none of 700 lost a text.

**Tests.** `tests/viewer/test_repeated_marker_writes.py`, with the expected failure `test_repeated_edit_does_not_return_on_the_other_disk`.

[The registers](../decisions/operator-registers.md) have since replaced this mechanism.
