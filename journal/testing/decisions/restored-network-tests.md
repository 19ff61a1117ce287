# Restoring the mesh's tests

At 71a136c, seven tests of the mesh were weaker than at 84237d2. Restoring them on the transceiver
found six faults.

| Test | Limit | Outcome |
|---|---|---|
| A restarted relay carries traffic | 2 s, was 5 | Restored on all three radios. The relay advertised no route to the tablet before it had heard anyone, and sent packets back to their source. It now omits routes that it has yet to learn, tries the destination directly, and holds packets for 3 s |
| Backpressure around a ring | Window 40, was 18 | Restored: 17.6 kB/s against 15, with a quota that follows the free memory |
| A crowd of 300 scouts | All radios, was own budgets only | Restored. On one channel 202 scouts were served: the relays evicted links faster than scouts opened them. A session now outlives its link, scouts' frames have no priority, and replies to them have |
| A dead relay is withdrawn | 25 s, was 35 | Restored. One missed beacon kept a stale route alive for over 40 s. A withdrawal now voids offers that are no newer. Over 36 other runs it took 17 to 26 s, before the grace was shortened by 2 s |
| No leak after a transfer | The whole mesh, was the buffer | Restored. The 250 bytes were the relay's record of its own position. The baseline is taken once both ends have heard a beacon |
| A message arrives exactly if a path exists | `==`, was `>=` | Restored, with the one-way cuts kept. A link now needs an acknowledgement before it carries data |
| Replies follow a scout that leaves | No second request, the reply sent at once | Restored, on all radios: the scout tells its lost gateway of the new one. The 5 s count from the reply again. Other seeds lost the reply on 4 of 12: one lost frame on the last hop dropped the scout's notice. That is fixed, and tested on those seeds |
| Warm-ups of 3 or 5 s | 15 s | Restored for paths, partitions, restarts, departing scouts, multicast and the relay delay; the one-hop tests take about 4 s. The others are [below](#cold-starts) |

Changed with the mechanism: multicast no longer shares frames, and the replica's test of sending before computing went with polls.

## Cold starts

At 84237d2 every relay knew its routes from the plan, so the tests could start at once. Relays are now discovered.
With the old warm-ups, over six seeds and three radios, rerouting failed 4 of 54 runs, handovers 6 of 18, and loss alone 36 of 36:
a replica first tries the tablet directly, which counts as a failed link, and at 50% loss its first route took up to 19 s.

| Test | Old warm-up | Now, beside the cases with 15 s |
|---|---|---|
| A scout out of range, an idle scout, a scout and a restarted replica | 0, 0 and 3 s | Restored |
| Rerouting within 4 s | 3 s | 3 s, and then until both paths are known. In the failure that was traced, the other relay had not yet heard the tablet |
| Loss alone; handovers | 0 | From the first moment with a route, which must come within 15 s |
| The tablet does not relay | 0 | Checked ten times a second from the start, and no message may arrive |

The limits after the warm-up are unchanged. On five other seeds, handovers failed 3 of 30 runs and the reattachment within 4 s 2 of 30; four of those five had the warm-up of 15 s.

## What else they found

- A hello that went unanswered on a working link left it waiting for ever, with a full queue.
- A new test forges acknowledgements. It got **altered messages**: a fragment never arrived, and 256
  fragments later another packet's took its place. Numbers now have 16 bits, and incomplete packets expire.
- A route that lost its next hop was kept for 2.5 s per hop, which was 108 s after a garbage beacon.
- A node accepted routes from a neighbour that does not relay, and nothing ever replaced them.
