# Tests of the page shared a flight, and could share a port

Found by reading, in a search for everything that lets two runs of CI on one commit differ. Only the first has [failed a run](look-again-test-flew-differently-each-time.md).

| Cause | Effect | Fix |
|---|---|---|
| The viewer's annotations reached the node on a thread with a period of 0.25 s of wall time | Register traffic, priority regions and approved recoveries arrived at a mission time that followed the host's speed, and changed the flights | `SteppedSwarm` exchanges them in each mission second, and during pauses. Tests of real processes keep the thread |
| Six modules advanced one swarm from test to test | With work stealing, a worker runs any part of a module, so a test flew with or without its predecessors' marks. A worker that steals twice from one module can also run an earlier test after a later one, and a mission cannot go back | Each test has its own swarm. Their assertions are unchanged |
| `create_endpoint` and the TAK tests took a free port and released it, seconds before a new process bound it | Another worker could get the same port meanwhile, or while a tablet was down | `testbed/ports.py` keeps a socket bound to it, which does not listen |

The test of **Look again** exchanges registers again, as a tablet does.

With its own swarm, the test of the openings failed once on a loaded host. The page refreshes them every 2 s, so the count of pixels that the test took for 35 s could be that of any earlier time:
94 instead of 4,099, which can never halve. It now waits until the page has the progress of 35 s.

In a full run, a tap on **These are known points** did not open the form. The measurement's result moves it when it arrives, which is the inferred cause. The test now waits for that result.

**Cost:** about 30 further flights of 20 to 320 mission seconds in each run.
