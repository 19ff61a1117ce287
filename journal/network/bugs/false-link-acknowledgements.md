# A false link acknowledgement dropped a message

A review of the project's records found both forms. Anyone in range could destroy a frame and forge its acknowledgement, and a test
even asserted the loss. And after seven unanswered blocks, a transceiver's 3-bit block number repeats, so it acknowledges a new frame
and drops it as a duplicate.

**Cause.** A link freed a packet on the transceiver's report, which nothing authenticates.

**Fix.** A link keeps each frame until a *confirmation* names it: the newest counter and up to seven gaps, inside an authenticated
frame. It travels with reverse traffic, or alone after a quarter of the class's lifetime. The sender repeats frames that are missing,
asks for a late confirmation, and fails a link that has only acknowledgements. Unconfirmed packets are routed again when a session ends.

| Tried | Result |
|---|---|
| A keyed acknowledgement in the transceiver | Not built: it would have to cover the frame, and a transceiver reads only link headers |
| A confirmation after 2 s | 14.6 kB/s for fifty senders, under the test's 15 |
| Confirmations alone | A bulk sender on one channel fell to 8.3 kB/s, since any frame that it hears makes it listen half of the time. Frames without data no longer do. Our first guess, a full window, was wrong |
| Twice the links, for those that only await a confirmation | 300 scouts filled the relay's memory on 4 of 4 seeds |
| No further links at all | One of 50 writers on hot tiles waited 44 s. A relay with spare memory now admits one more scout each second |
| Queries after 4.5 s under contention | 110 to 210 needless ones in that crowd. They now wait up to 12 s |
| Ending the session on each rejection | With 30% of reports forged, 30 s took 64 to 112 sessions, and a fifth to two fifths of the accepted messages expired. Within 5 s of a rejection, one frame must now be rejected three times: 3 to 7 sessions, no loss |
| 35% of the lifetime | A link's memory was not idle 3 s after a control message. Two seeded tests that are near their limits failed, and passed at 25%, probably by chance |

**Cost.** Two bytes and one per gap in a frame that confirms. With [the timestamps](replayed-beacons.md), goodput in B/s on one seed:

| Case | Own budgets | 16 channels | One channel |
|---|---|---|---|
| `link` | 14,727 to 15,108 | 15,314 to 14,938 | 15,326 to 14,717 |
| `chain` | 7,261 to 7,056 | 6,018 to 5,995 | 2,962 to 2,894 |
| `feed` | 17,629 to 17,009 | 14,134 to 14,075 | 13,334 to 12,032 |
| `hotspot` | 15,975 to 15,582 | 15,215 to 13,819 | 11,573 to 11,924 |

Whole missions, with [the timeouts](../../replication/bugs/elections-outlasted-their-timeouts.md) and other fixes of this release, until 30 s after a usable map:

| Mission, seed | Usable, s | Sent, MB |
|---|---|---|
| `field-demo`, 9101 to 9103 | 55, 55, 75 to 55, 60, 75 | 3.4, 3.5, 4.3 to 3.5, 4.1, 4.5 |
| `field`, 9101 | 220 to 245 | 51 to 69 |

A failed link now duplicates its unconfirmed messages. Whoever destroys all frames for a message's lifetime still drops it.

**Tests.** `tests/network/test_link_acknowledgements.py`, and `test_forged_acknowledgement_drops_no_message`.
