# One marker's text broke every PDF, and exports exhausted or blocked the server

**Found by** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| 500 for every PDF after a note with U+FEFF | Matplotlib raises for that character | Printed text omits it. We tried every format and separator character, and 112 others: no other raised |
| An accepted `spacing_m` took 3.9 GB and failed | Downloads had the command's limit of 100 million triangles | 10 million. That request now gets 400 after 2 s, at 0.2 GB |
| After 60 abandoned PDFs, a marker took 20 s | Each waiting export held one of 40 threads | Eight may wait, and the rest get 503. The marker takes 0.1 s |

An exported file is now also synced before it replaces the old one.

**Cost.** Larger exports need `tilemesh export`.

**Test.** The first three tests of `tests/viewer/exports/test_limits.py`.
