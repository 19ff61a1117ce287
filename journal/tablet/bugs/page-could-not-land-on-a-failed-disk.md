# With a failing disk, the page could not order a landing

**Found by** an independent test of the fixes to flight and findings.

**How it showed.** A page that was reloaded while every file call failed had no **Land all**, although the API took the order.

**Cause.** The page started nothing before its first status, which needs the database. Reads that wait for a disk can also fill the browser's six connections and the server's slots.

**Fix.** The order's controls start after the layout, which is in memory and takes no slot, and a banner offers them until a status has come. An order aborts the page's reads first, and its answer waits at most 10 s for the disk.

**Cost.** None.

**Test.** `tests/viewer/page/test_order_without_status.py`.
