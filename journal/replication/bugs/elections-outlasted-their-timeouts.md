# Upper shards abandoned each election before it could finish

A review of the project's records listed missions whose shards never answer: `field` on one channel, at 50% loss and with 1,000 drones,
and a small mission at 10 kbit/s. We traced the first, the last, and a default `field` that lost three upper replicas.

**Causes and fixes.**

| Trace | Cause | Fix |
|---|---|---|
| One channel: 18 of 48 shards had committed a write at 264 s, and no more at 400 s. Several others had elected a leader, which stepped down | A saturated channel made retries up to 12 times rarer, but timeouts grew 3.5 times or not at all | Election, contact and quorum timeouts grow with the retries, up to 5 times |
| Default `field`: two shards needed three terms and 100 s, and a third's leader stepped down after 56 s | They need votes from the entrance, but their own channel is idle | Those timeouts also grow with a path of over 4 hops, up to 3 times |
| 300 scouts: a relay's frames stayed in its transceiver for 15 s | A frame with priority waited with the backoff of an older one for the same peer | The older frame inherits the priority |
| 10 kbit/s: a replica began 150 sessions in 20 minutes | A session ended when a frame was 3 s overdue, which is under four frame times there | The margin is at least 100 frame times, and slow radios stretch retries |

No quorum or vote rule changed.

| Case | Before | After |
|---|---|---|
| 10 kbit/s, one channel, 50% loss: shards that answer in 20 minutes | 0 of 3 | 3 of 3 |
| 28 drones on 12 floors, one 40 kbit/s channel, before the path rule | 11 of 16 | 13 and 14 of 16 |
| 72 consensus runs in which 20 or 30% of the witnesses' messages arrive: over 1,000 s to the first write | 4 | 0 |

**Wrong guesses.** Stretching the 40 s for which witnesses defer to members delayed a shard with a lost member from about 50 s to
over 300 s, and was undone. And the 34 unanswered deltas of `field-demo` with seed 41 are no stall: all are from the two scouts that the
scenario destroys, and were submitted in their last 3 s.

**Cost.** On a saturated channel or a long path, a split vote and a deaf leader last longer. With a lost member and the rarest retries,
the median time to the first write rose from 58 to 130 s.

**What remains.** The two top shards of the 28 drones still starved: witnesses at the entrance led them, and the floors between
dropped most messages. That needs less control traffic, or first quorums that cross no saturated floor. `field` was not flown again on
one channel, at 50% loss or with 1,000 drones.

**An election that never began.** A pre-vote that names a silent leader is refused by all who hear that node. Only a retry of a running election dropped the name, but granting
another member's pre-vote ends one's own. Beside two old disks that kept standing, the only current member named its restarted leader for ever. The name now also expires after 15 s.
Seed 7750019 of `RevivalSearch` found it, and is a test.

**The failure detector ignored the frame time.** The test at 10 kbit/s failed again after an unrelated change had moved one scout's timing by a millisecond. A frame takes 1.1 s there, so a live member
is often silent for 3 s. The leaders dropped and added members about 60 times in 20 minutes, and those messages left the scouts no air time. The detector's timeouts now grow by the factor that already
stretched retries on slow radios. It is 1 for frames of up to 0.25 s, so no other mission changes.

| Six seeds | Deltas acknowledged in 20 minutes | First acknowledgement, s |
|---|---|---|
| Before | 0, 0, 1, 4, 6, 13 | Never (twice), 458 to 971 |
| After | 2, 4, 5, 12, 14, 16 | 359 to 798 |

**Tests.** `tests/replication/raft/test_slow_witnesses.py`, and `test_shards_answer_within_20_minutes_on_one_slow_lossy_channel`.
