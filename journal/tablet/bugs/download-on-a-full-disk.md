# A download on a full disk answered a bare 500

**Found by** an independent test of a record of clients' requests.

**Cause.** Exports are written to temporary files, and no handler described an `OSError`.

**Fix.** The answer is 503, with the cause in `detail`. It cost nothing.

**Test.** `test_download_on_a_full_disk_names_the_cause` in `tests/viewer/exports/test_limits.py`.
