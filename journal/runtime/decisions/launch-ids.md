# Launch ids, and mission time from beacons

## Problem

Three wrong answers had one cause: a time decided who a node was.

- A flight from the directory of a bench test kept the test's map and clock. `_check_same_launch` compared a file's age with the system clock, so it
  caught only tests that were older than a mission's length.
- A scout whose `get_time()` was 25 s fast made evidence look 25 s younger. The tablet estimated a "clock lead" from times in its future, which
  finds nothing if the evidence arrives later than the skew.
- A tablet took its disk for the last one if the last status was under 1.5 s old. A reset clock resumes from that status, so every old disk passed.
  Likewise, a tablet or a holder of registers took any boot before second 5 for the first.

## Options

| Question | Option | Outcome |
|---|---|---|
| Where the id travels | In the mesh's announcement | Rejected on paper. The mesh needs a node, a node needs its disk, and which disk is what the id decides. It would also cost bytes in every simulated mission |
| | A 30-byte frame of the driver, with the site's key; all other frames use a key derived from the launch | Chosen. No beacon is added to `run`, `simulate` and `node`, and another launch's frames fail authentication |
| Which launches get an id | Only those after `"new"` | Rejected: a new copy of the plan on the tablet would continue the drones' bench test |
| | Every launch of a tablet | Chosen. A replaced tablet out of range then draws an id by mistake, so only `"new"` may displace records, and a launch that nobody has joined yields |
| Whose time | The tablet's, with corrections in both directions | Rejected: a restarted tablet knows only a lower bound, and a node cannot go back without a restart |
| | The latest of any member; a booting node takes a member's | Chosen. Offsets vanish at the join. Delays only make a beacon look older, so the time cannot run away |
| A drone that hears nobody | Always waits | Rejected: one that restarts in the air out of range would hover until its battery ends |
| | Runs with its own estimate | Chosen, but only in the air, and without radio, so that the estimate reaches no other node |
| A holder's first boot | Its initialized disk says so | Impossible: a disk that is rolled back to the launch has the same bytes |
| | The tablet that started the launch verifies each holder's first incarnation, for one lease | Chosen. No unverified holder can count before then, so nothing was saved that the tablet lacks |

## What went wrong

The first record of a new launch had no offset to the driver's clock. A power cut before the first save made `"resume"` continue at the bench
test's time, 18 s instead of 5. The test that interrupts each move of a file found it.

A drone that flew alone until a late host appeared booted again in the launch at 6.7 s. Localization took that for a restart with reset odometry, and
the scout never wrote. The platform now says how long the driver has been running, and a node that joins the planned launch at the right time does not boot again.

## Cost

A tablet starts 2 s later if its clock is past 0. A restarted tablet now refuses queries for the tiles of an unreachable shard even after a quick restart.

Simulated nodes send only one more request to each holder, which is enough to change a flight. On `field-demo` with `--stop-when-usable`, seeds 43 to 47 and 50:

| | `time_to_usable_s` | MB sent by 80 s |
|---|---|---|
| Before | 55, 55, 65, 55, 75, 65 | 3.12, 3.34, 3.33, 3.62, 3.07, 3.68 |
| After | 60, 100, 70, 50, 65, 60 | 3.59, 3.42, 3.16, 3.76, 3.39, 3.20 |

In the run of 100 s, one floor stayed at a recall of 0.87 for 30 s; the cause was not traced. The fault search passed seeds 9770001 to 9770012, and the registers' search 7100 to 7129.

## Not changed

`tilemesh node` still takes the launch's moment from the system clock, and the time of a running mission from the other hosts. A host whose own
records are ahead still moves the others forward.

A later sortie needs a launch that joins the site's shards instead of replacing them. The site id and the beacon's launch number are there for that.

**A lone tablet waited up to 20 s to rejoin.** Members only warned of its launch, so it heard theirs at their next periodic beacon, and a test failed on some
random sequences. A member now replies once to each foreign launch. Replying every time would make two swarms echo each other.
