# The baseline

`baseline` is commit `8ee1b2ee07ec7d127343d82bc8603ee225c3cc73`. It is the first commit that had the final flight
planner, limits and scoring, and whose command line ran from a clean checkout. All speed is measured
against it. In a clone without the tag, `git tag baseline 8ee1b2e` restores it.

## Figures

`tilemesh run pollard --seed N --no-viewer --stop-when-usable`, as 241 processes on one machine with 8
AMD EPYC cores, and `tilemesh run demo` pinned to 2 cores. Every run was valid, with a clean audit and
no node over a limit.

| Run | Usable, s | Flight bound, s | Into the tablet by then, MB | Ack p99, s | Surface delay p90, s | Host PSS, GB |
|---|---|---|---|---|---|---|
| `pollard`, seed 1 | 155 | 143.4 | 1.58 | 2.9 | 19.4 | not noted |
| `pollard`, seed 2 | 155 | 143.4 | 1.69 | 2.4 | 16.2 | 3.0 |
| `pollard`, seed 3 | 150 | 142.2 | 1.68 | 2.1 | 15.4 | 3.0 |
| `demo` | 60 | 51.3 | 0.08 | 1.3 | 13.2 | 0.6 |

## Why it is already fast

The very first end-to-end run of `pollard` was usable at 325 s, with 6.9 MB into the tablet. Views were
zlib streams of 220 B, the tablet's radio was above 90% from 100 s on, and the hot landing's leader
starved its own feed. The scoring and the flight plans were still being corrected then, so that commit
could not be the baseline. The learned codec ([codecs](../../model/decisions/codecs.md)) landed before they settled. The
largest gain of the project, 325 s to 155 s, therefore lies before the tag, and only 12 s of headroom
lay after it.

The first design expected the tablet's radio to be the limit, with 750 B a view. At 53 B a view it is the
flight. What remained to gain was mostly outside `pollard`'s one number: air time, `pollard-1000`,
which the baseline's feed could not serve, and dropouts.

## One change to the test bed after the tag

The process driver now books the frames of one wake-up in mission-time order ([drivers](../../runtime/decisions/drivers.md)).
No limit changed, the simulator is unaffected, and it matters only on an overloaded host. It did not
get a commit of its own, and the baseline was not measured again with it.

## The test is still the baseline's

The generator, planner, sensor and scorer were refactored later. For `pollard`, seed 107, `baseline` and `fb9d72f`
give the same bytes for the building, all flights and 18 sensor frames. Both scorers were also given the same
170 s of tablet views, and every sample and final score was identical. Mesh files are now read more exactly, which
changed the sample tunnel's flight plan slightly; no comparison with `baseline` uses a mesh.

## The baseline of `field` on the transceiver

It is commit 8455816, the first on the transceiver with which `field` was flown to a usable map on real processes. It and 80554a7 ran
`tilemesh run field --seed N --no-viewer --stop-when-usable --set duration_s=270 --set drain_s=0` alternately, on 32 AMD EPYC cores.
Every run was valid, held 0.99 of real time or more, and had a clean audit.

| Seed | 80554a7: worst recall at 270 s | MB by 270 s | 8455816: usable, s | Seen enough, s | MB by then | Acknowledgement p99, s | Simulated, s |
|---|---|---|---|---|---|---|---|
| 1201 | 0.00 | 88 | 255 | 175 | 53 | 37 | 195 |
| 1202 | 0.13 | 84 | 210 | 188 | 35 | 14 | 210 |
| 1203 | 0.06 | 87 | 210 | 185 | 34 | 7.0 | 215 |

The host's other guests delayed the run of 255 s by 618 processor seconds, against 104 and 3. One run cannot tell that from chance.
