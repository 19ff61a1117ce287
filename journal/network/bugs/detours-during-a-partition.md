# During a partition, every packet for the other side searched six dead ends

**Found** in the counters of `field` with five floors cut off: relays made 185 to 258 detours a second, and sent 530 to 740 data frames.

**Cause.** A relay that fails to forward a packet floods a route request, but no relay took that request as a sign that the search fails.

**Fix.** For targets with a requested route, a relay makes one detour in 2 s. Packets still follow positions, so the first one after the partition arrives.
Refusing them at the source would save more, but routes return at 2 to 4 s a hop. That was not tried.

| 48 relays on 16 channels, 20 messages a second across the cut, one seed | Air, kB/s | Data frames a second | Detours a second | Delivered in the first 4 s after the cut ends |
|---|---|---|---|---|
| Before | 36.5 | 179 | 99 | All |
| After | 19.7 | 81 | 26 | All |

No mission isolates this change.

**Test.** `test_messages_across_a_partition_stop_searching_for_a_detour` in `tests/network/test_distant_routes.py`: 1,208 detours for 200 messages before, and under 400 now.
