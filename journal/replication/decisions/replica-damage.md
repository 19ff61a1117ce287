# A replica with a damaged header or little memory

## A flipped bit in the format version

One bit turned `user_version` 2 into 3. The replica took its file for a later release's and stopped,
and `audit`, `replay`, `report` and `recover` refused the whole run. Another bit gives 0, which made
the tools read the disk as empty.

| Option | Verdict |
|---|---|
| Trust the file if its schema and record checksums are right | A later format may keep both and change a record's meaning |
| Quarantine every unknown version | A downgrade would silently start every replica from nothing |
| Store a checksum of the version in `application_id` | Chosen. A version with its checksum is refused. Any other is renamed and never overwritten, so a wrong guess loses nothing |

Flipping each of the header's 800 bits found one more case: a write version above 2 (byte 18) makes
SQLite open the file read-only without an error, so the replica retried its writes for ever. The
disk now tries a write when it opens.

## Memory

With 800,000 bytes, two of five replicas were stopped. The tile caches shrank under pressure, but the
feed's 240 kB of references did not. Now they do: the same mission acknowledges 3,624 deltas instead of
2,728, and drains.

What cannot shrink is about 490 kB of fixed state, and the queues. Their peaks with `send_redundant`:

| Scouts | Total | Mesh | Shards and grants |
|---|---|---|---|
| 19, four seeds | 729 to 749 kB | 118 to 134 kB | 119 to 140 kB |
| 60, of which 50 on one landing | 876 to 898 kB | 238 to 251 kB | 146 to 155 kB |
| 192, the first 96 s of `pollard` | 1,073 kB | 314 kB | 252 kB |

The last two rows used a 16 x 12 sensor. `inspect` warns below 710 kB plus 4.5 kB per scout, and at
most 1.4 MB, since every queue has a cap. This is a fit with slack, not a proven bound.

**What failed:** dropping read requests while the caches were empty and the memory margin in use. It
kept replicas alive at 600 and 650 kB, but the margin was nearly always in use, so hardly any write
got through: `final_recall` was 0.32 at 700 kB, against 0.70 with replicas that died. With 60 scouts a
replica was stopped anyway. Load would have to be shed in the mesh, whose queues are the largest part.
