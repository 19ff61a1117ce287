# A full tile dropped acknowledged surface

**Found by** an independent reading of the manual, which had it as a limit.

**How it showed.** A tile with 100 boxes of 0.45 m, as in dense racking, kept 139 of 176 m². A delta could evict surface that it had
never seen, and a cell that lost its sites read as unknown or free.

**Cause.** Three places stopped at 1,024 of a tile's 2,304 possible sites: the state's hash table, the fit of a delta, and the view.
The limit came from the payload: 1,024 sites in fixed-width fields just fit 6,000 bytes.

**Fix.** The table grows in steps of 512 slots, up to one for every key. Deltas and views keep every site with its patches and its
distance. Beyond the payload's budget they give up colours first, and then the finer distances of walls. Those of floors always fit.
The fixed-width form of such content has two flags a site, and is marked by a cell state that no earlier payload can contain.
A log entry's model hash selects the merge, so earlier releases' logs still evict and replay to their digests.

| Option | Verdict |
|---|---|
| Refuse a delta for a full tile | Not built: the scout's surface would still be lost |
| Payloads of 12 kB | Not built: it weakens the limit that keeps camera frames out of messages |
| One table of 4,608 slots for all tiles | Not built: 65 kB a tile, against caches of about 0.4 MB |
| Grow only after the table has filled | Not built: the merge would run twice. Room for both entries of each site is reserved instead |

**Cost.** The racking has 1,442 sites, of which 1,426 have a colour. Its table takes 29 kB instead of 15, its full view 1,484 bytes
instead of 916, and a merge 157 kB of working memory instead of 132. A tile whose entries fit 1,024 slots is stored and coded as before.

**Tests.** `tests/model/test_capacity.py`.
