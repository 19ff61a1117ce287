# The upgrade of a disk dropped the parity that could have rebuilt its entries

**Found by** a review of the manual's limits.

**How it showed.** A replica's disk of format 6 with damaged log entries opened without them, although the release that wrote it would have rebuilt them. That loses deltas if it is the last copy.

**Cause.** The migration dropped `log_parity` unread, and the redo log that replaces it is first written from the damaged database.

**Fix.** The migration first rebuilds each stripe's only missing entry. The entry's checksum rejects a wrong result.

**What remains.** Formats up to 5 store each entry once, so that disk cannot give back a damaged one; the other replicas do. With a damaged page structure, a disk of format 6 keeps its readable records, and its parity is not used.

**Test.** `test_entries_that_were_damaged_before_the_upgrade_are_rebuilt` in `tests/compatibility/test_released_run.py` damages 39 consecutive entries of each released log.
