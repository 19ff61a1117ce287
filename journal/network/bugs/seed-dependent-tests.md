# Network tests that passed only on some seeds

Changes to the medium access reshuffle every random draw, and so failed tests that had passed by chance. We ran each on other seeds, also
at 67a02ebc. The system was at fault every time, and no test's limit or seed changed.

| Test | At 67a02ebc | Cause | Fix, and result |
|---|---|---|---|
| A crowd of scouts does not silence a replica, one channel | 4 of 6 seeds | A frame that had not failed yet backed off for one frame time, however busy the channel was. 300 scouts collided, and the relay's memory filled with replies | Frames without priority back off by the load, from 45%. 7 of 7, with half the collisions |
| Forged acknowledgements drop no message, 16 kB | A message took about 20 s on 15 of 16 seeds | A busy link waited 12 s for a confirmation, also after its query was destroyed | The timeout follows the measured delay of frames, and backs off. At most 10.3 s |
| Replicas reach each other at launch, one channel | 8 of 12 | A reply hello that the transceiver gave up on was never repeated, and the peer waited 3 s | It is sent up to three times to a relay. 9 or 10 of 12 |
| The tablet reaches a distant relay despite lost tables | 16 of 16, but 12 once moving links cost more | A flying neighbour expired after 12 s, before its table was overdue | One with a strong signal is asked first. 15 of 16 |
| Appearance yields to geometry, 16 channels | 5 of 6 | One sender kept the tablet: with sessions of 20 frames, a gap of 1.5 let a newcomer miss 36 attempts, and its link failed | A gap of 3 frames, which costs a lone link 4%. 12 of 12 |

Two remain:

- **A restarted relay carries traffic within two seconds,** 5 s after the launch: 94 of 100 seeds, before and after. Lost first beacons leave the
  sender without a route.
- **The feed is shared fairly** at 50% loss: Jain's index is 0.77 to 0.97 on three seeds, and the test asks for 0.9. The tablet serves its neighbours
  equally, however many sources are behind each.
