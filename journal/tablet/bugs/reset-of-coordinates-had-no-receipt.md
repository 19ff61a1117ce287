# A pending reset of the coordinates had no receipt

**Found by** a reading of the code. **Fixed.**

**How it showed.** After the loss of the tablet's disk, the earlier coordinates came back, and the client could only repeat its request, which replaces whatever is in force by then.

**Cause.** `DELETE /api/site` did not add the header.

**Fix.** It returns `Tilemesh-Receipt`, as `PUT` does.

**Test:** `test_receipt_restores_a_pending_reset_of_the_coordinates`.
