# A member whose disk had failed stayed in sync in an idle shard

An independent test of the core failed the disks of an idle shard's two followers, 120 s apart, and later destroyed its leader.
Both followers still counted as in sync, beside three healthy replicas, and all of the shard's acknowledged deltas were lost.

An idle leader sends heartbeats, which need no reply, and takes any frame for a sign of life. A replica whose disk fails drops
its messages, but its radio goes on. One that had nothing to write did not even notice the failure.

Each pass of the scrubber now writes and syncs the shard records, so an idle replica notices. While it cannot open its disk, it
answers each heartbeat with `DiskFailure`. The leader then asks for a reply, gets none, and replaces it as it does any stuck voter.

| Option | Result |
|---|---|
| Make every periodic poll need a reply | Passed the new test too. But every voter of every healthy idle shard then answers, and is retried under congestion |
| Answer heartbeats only after a failure | Chosen: a healthy shard sends nothing more |

It costs one sync of each replica per pass. A member is replaced within 90 s in the test, and a witness within 180 s. A lost
heartbeat or answer adds one poll interval, 20 or 60 s.

Test: `test_voter_whose_disk_fails_in_an_idle_shard_is_replaced` in `tests/replication/storage/test_disk_call_errors.py`.
