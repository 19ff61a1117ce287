# One flipped bit in a node's telemetry kept its host from starting

**Found by** an independent test that checked a record of clients' requests.

**Cause.** A host reads its nodes' last records for its earliest mission time, and a decoding error ended it.

**Fix.** It uses the newest record that decodes.

**Cost.** None.

**Test.** `test_flipped_bit_in_the_last_telemetry_line_blocks_no_start` in `tests/runtime/files/test_line_files.py`, which failed before.
