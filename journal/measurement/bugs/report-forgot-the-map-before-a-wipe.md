# The report forgot the map before a wipe, and named wrong causes

**Found by** a test of the page and the report on `field-demo`, seed 1.

| Fault | The report said | True |
|---|---|---|
| The tablet is wiped at 100 s | Usable from 125 s, for an unknown reason; 0% before | Usable from 50 s until the wipe, and from 125 s |
| A collapse at 80 s | "Inaccurate, not late"; "collapse hit no node" | The map was usable until the collapse, and 25 s after it |
| Writes wait for copies on other floors | "The mesh" | That wait |

**Causes.** The scorer read only the tablet's last disk. The verdict looked only at the last unusable sample, so it could not see
that a fault had undone a usable map, and it had no record of withheld writes.

**Fix.** The fault injector saves the tablet's views in `lost-maps/` before it takes the disk. The time before the fault is scored on them. A
fault that ends a usable interval is the binding limit. Replicas' telemetry says when a shard withholds its acknowledgements.

**The scores must not become easier.** Two ways in which they could have:

- A tablet that is wiped and refilled between two samples would have looked usable throughout. So a sample is kept only if its whole
  5 s precede the fault. `time_to_usable_s` is therefore never earlier than it was.
- One scorer over both disks would have taken `surface_delay_s` from the lost map. So only the samples are carried over.

**Rejected:** rebuilding the lost map from the tablet's history of reads and the replicas' logs. It needs no new file, but it fails
when the logs are lost too, and costs a replay.

**Tests.** The last three tests of causes in `tests/evaluation/test_roofline.py`.
