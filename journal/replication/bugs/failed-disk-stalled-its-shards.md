# A member with a failed disk stalled its shards for over 30 s

An independent test of the core made one follower's disk read-only. Its shards acknowledged nothing for 33 to 44 s, against 4.6 s after killing it.

A replica with a closed disk ignored appends, while its radio went on. Its leader therefore took it for slow, and waited 32 s. [`DiskFailure`](failed-disk-in-idle-shard.md) answered only heartbeats.

It now answers appends, probes and vote requests too, and a follower sends it to its leader when its disk closes. The failure detector counts the time in which a peer has sent nothing else like an absence.
That expires 12 s after the last one, since a replica that nobody asks cannot show its recovery.

| Version | A write's delay in the test cluster |
|---|---|
| Before | 33 s |
| Only answers | 7 to 7.5 s: the append that closes the disk gets none |
| **Also the message at the closing** | Within 1 s of a crash's 4.5 s |

The first version broke the test of a locked database. The replica was now dropped, replied once that it could not store, and so stayed out for 70 s after its disk had returned.
Failed attempts to open the disk no longer extend the 10 s without writes, and a leader asks such a replica every 10 s instead of 60. It is a member again within 5 s.

Cost: a disk that fails for over 3 s now costs a reconfiguration, as a restart does. Each request to a closed replica gets one small answer.

Test: `test_failed_disk_delays_a_write_about_as_long_as_a_crash`.
