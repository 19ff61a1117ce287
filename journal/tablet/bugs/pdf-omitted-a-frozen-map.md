# With the tablet's disk full, the PDF blamed the radio and tiles stayed current

**Found by** an independent test of the page in Chromium.

**Cause.** Only the status answer knew of the storage failure. Everything else judged from stored contacts, which age while nothing is stored.

**Fix.** The snapshot carries the failure. No tile is current during it, and the page and the PDF name it instead of the contacts.

**Cost.** A true cut-off is not named until the disk works again.

**Test.** `test_pdf_names_a_storage_failure_and_no_tile_is_current` in `tests/viewer/page/test_storage_banner.py`, which failed before.
