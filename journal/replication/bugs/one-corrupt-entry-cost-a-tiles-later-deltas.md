# One corrupt entry on a lone survivor cost its tile's later deltas

**Found by** an independent test of [the earlier fix](lone-log-lost-deltas-behind-a-gap.md): one flipped bit left 50 of 73 acknowledged
deltas of a hot tile only within a view, and the audit then called correct reads wrong.

**Cause.** A delta decodes only on its base, and every later base follows from the corrupt entry. One disk held that entry once.

**Fix.** The table `log_parity` holds the XOR of every eight entries that are 16 apart. It changes in the same transaction as the log,
so it never brings back a deleted entry. A starting replica rebuilds each entry that is the only one missing from its stripe, and
accepts it only by its own checksum. That covers any one entry, and up to 16 in a row, which was [too few for a page](zeroed-page-exceeded-the-parity.md). The log is then whole, so
nothing is archived. `recover` counts such entries too.

| Option | Why it was rejected, by reasoning |
|---|---|
| Keep every version of a tile, to supply the bases | The corrupt delta is still lost, no log replays to those versions, and it needs intact outcomes |
| Correct one bit by the CRC | It does nothing for a byte or a page |
| Store each entry twice | It doubles the log |

Where parity fails too, the audit now says once per tile that reads cannot be verified, instead of calling each of them invented.

**Cost.** Replica database version 6. One more record is read and written for each entry, and a start reads the log twice. In a simulated
`field-demo` with seed 9101, parity added 36% to the bytes of the logs, and the replicas' files grew from 22.0 to 23.1 MB. The map was
usable after 55 s before and after. No message changed.

**What stays.** Two lost records of one stripe, parity included, on a disk with no peer. The earlier fix then applies, with its three
expected failures.

**Tests.** `tests/replication/test_log_parity.py`, whose recoveries of one entry all fail once the parity is deleted, and
`tests/nodes/recovery/test_restoration_audit.py`. The tests of the repair by peers now delete the parity, so that they still reach it.
