# Warnings were missing, named the wrong cause, or never cleared

**Found by** independent tests of the clients and of the page.

| Symptom | Cause | Fix |
|---|---|---|
| `can_save` with one replica | Replicas that were never heard did not count | Two are required once no drone has joined for a silence timeout |
| `can_save` with all disks full | Only radio contact counted | A replica reports a closed disk, or a write that failed in the last 30 s |
| "No radio contact" with 21 of 24 drones heard | A silent shard and silent drones had one text | `stalled_floors`, shown as "No updates" |
| The PDF omitted stalls and spent or landed scouts | Only the page derived them | Added |
| "A scout was there" while nothing could be saved | The card looked only at visits | It names the failure first |
| A floor stayed cut off for good | Destroyed scouts counted as occupying it, so none was sent | They count for one silence timeout if a drone there answers, and otherwise for three |
| "No contact" for good after a wipe | No silence and no visit was known | A restarted tablet sends a scout to each mapped floor that it has not heard |

**Result.** On `field-demo` seed 26, the floor with destroyed scouts cleared 8 s after its partition, and the floor after the wipe
6 s after it. With full disks `can_save` is false. Their leaders come and go, so with six replicas `stalled_regions` had none to five of six
shards. It now has all of them, without a `recovery_id` where none is offered.

**Cost.** Scouts fly to a silent floor repeatedly while it stays silent. Their flight time was not measured.

**Tests.** `tests/viewer/page/test_warnings.py`, the last three of `tests/viewer/freshness/test_tile_states.py`, those of probes in
`tests/nodes/tablet/test_contacts.py`, and `test_replicas_with_full_disks_cannot_save` in `tests/viewer/freshness/test_node_faults.py`.
