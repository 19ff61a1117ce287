# Network

Links, medium access and routes.

## Decisions

| Entry | Decision |
|---|---|
| [mesh-link-layer](decisions/mesh-link-layer.md) | Use selective repeat on each hop instead of erasure coding |
| [mesh-congestion](decisions/mesh-congestion.md) | Let the receiver advertise a rate, since loss says nothing about congestion |
| [mesh-routing](decisions/mesh-routing.md) | Route on the planned graph, and carry failed links in the packet (replaced) |
| [mesh-discovery](decisions/mesh-discovery.md) | Learn a loop-free distance vector from beacons, and let packets take detours |
| [medium-access](decisions/medium-access.md) | Let short frames contend, and receivers poll for the rest (replaced) |
| [field-contention](decisions/field-contention.md) | Gossip and write less often on crowded channels (replaced) |
| [transceiver](decisions/transceiver.md) | Let a transceiver acknowledge and retry, so that node code has no sub-millisecond deadline |
| [shared-air](decisions/shared-air.md) | Run the whole air on one host, which the others reach over TCP |
| [request-layer](decisions/request-layer.md) | One level of suspicion, and one place for timeouts |
| [scoped-routes](decisions/scoped-routes.md) | Routes to the nearest relays only |
| [old-offers](decisions/old-offers.md) | Forward by position to distant and flying relays, since their offers are old |
| [dead-ends](decisions/dead-ends.md) | Leave a dead end by detours, and request a route only if those fail |
| [air-bytes](decisions/air-bytes.md) | Ask for a lost acknowledgement, give scouts one channel, and confirm no periodic report |
| [tablet-intake](decisions/tablet-intake.md) | Advertise each path's queue delay, and spread the feed by it |
| [saturated-channel](decisions/saturated-channel.md) | `field` on one channel |

## Bugs

| Entry | Bug |
|---|---|
| [detours-during-a-partition](bugs/detours-during-a-partition.md) | During a partition, every packet for the other side searched six dead ends |
| [false-link-acknowledgements](bugs/false-link-acknowledgements.md) | A false link acknowledgement dropped a message |
| [fast-radio-delivers-nothing](bugs/fast-radio-delivers-nothing.md) | On several shared channels, a faster radio delivered almost nothing |
| [loss-estimate-ignored-failures](bugs/loss-estimate-ignored-failures.md) | A link's loss estimate ignored failed frames |
| [new-boot-believed-replayed-beacons](bugs/new-boot-believed-replayed-beacons.md) | A node that had just started believed replayed beacons |
| [one-channel-collapsed](bugs/one-channel-collapsed.md) | On one channel, `field` had no map of its upper floors after 20 minutes |
| [replayed-beacons](bugs/replayed-beacons.md) | A recorded beacon created a route to a destroyed relay |
| [restarted-tablet-was-deaf](bugs/restarted-tablet-was-deaf.md) | A restarted tablet heard no drone for a minute, or got no map for minutes |
| [seed-dependent-tests](bugs/seed-dependent-tests.md) | Network tests passed only on some seeds |
| [tests-looser-than-first-release](bugs/tests-looser-than-first-release.md) | Some tests were still looser than at 84237d2 |
