# A person whom only a replica had seen was lost with the tablet's disk

**Found in** the project's own limits. A test then showed that one wipe suffices.

**Cause:** a replica writes no deltas, and dropped its report once the tablet had it on disk. The holders got it only seconds later, or after a restarted tablet had read them.
The disks of holders that had come home were read for markers, but not for people.

**Fix:** a replica gets its receipt once a quorum has saved the candidate, or after 20 s, since its later reports wait behind it. Landed disks return their people too.
After **Move markers**, people are numbered in the markers' new range, so that no number of the silent side is used again.

**Cost:** about one repeated alert for each new person that a replica reports.

**What remains:** the holders have no quorum for 20 s, and all tablets then lose their disks. And between sorties, with every drone stranded, the tablets' disks are the only copies.

**Tests:** in `tests/nodes/test_people.py` and `tests/viewer/markers/test_sorties.py`.
