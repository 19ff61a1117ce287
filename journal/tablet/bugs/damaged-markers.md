# One damaged byte in the markers' file blocked the whole map

**Found by** an independent test of the clients.

**How it showed.** `status`, routes, exports and new markers all got 503, at every start.

**Cause.** Nothing handled damage in `annotations.sqlite`. Its rows also had no checksum, so a flipped bit could move a victim
unnoticed, and it named no mission.

**Fix.** Format 4 holds checksummed records and its owner. Once the shared diagnosis has proven damage, a reader gets the intact
records, and the next writer keeps the file as `.damaged` and writes those to a new one. The page, `status` and the PDF say that
markers may be missing, and a live tablet [fetches them back](../../runtime/bugs/marker-copies.md). A lock, a full disk or a missing permission
only fails the request.

The first version diagnosed only failed reads. The test then found a bit of the header that leaves the file readable but
makes SQLite refuse every write.

**Cost.** Every read checks the file's structure. The warning stays until the `.damaged` file is moved away, since nothing can show
that every marker had a copy.

**Test.** `tests/viewer/markers/test_annotation_file.py` flips seeded bits, and requires that no marker changes and none vanishes silently.
