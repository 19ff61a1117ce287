# A failed look for the handover's file ended a node

**Found by** CI: `test_nodes_and_their_host_outlast_each_failed_call`, which fails every file call in turn.

**Cause.** Since [joined scouts keep their samples](handover-dropped-samples.md), every node looked for that file at its boot, and an `OSError` stopped it for good.

**Fix.** Only exploring scouts read the file. If it cannot be written, read or removed, the scout starts without those unacknowledged samples, as after a crash.
