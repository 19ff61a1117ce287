# The fault search

## Problem

The promises must hold under interleavings that nobody thought of. The search must reach those often
enough, cost a few seconds a seed, and be shown to fail when it should.

## Design

- **Narrow mixes.** A seed draws from one of five mixes, and only one of them has every fault kind.
  `elections` repeats one episode: a replica falls behind, and just as it returns a second one
  restarts and a leader is cut off.
- **Faults above the mesh.** The link layer removes duplicate frames and repairs losses, so frame
  faults alone hardly reach the replicas. The search also drops, duplicates and delays whole
  messages, and keeps the delayed ones across the recipient's restarts.
- **Crashes at commits only.** Nothing leaves a node during a call, and nothing is durable before a
  commit. A crash between two writes is therefore the same as one just before the next commit.
- **Checks at the moment.** The audit sees final disks, by which time a follower has usually caught
  up. So each acknowledgement is checked when it is sent, through a second connection to each disk.
- **No trust in the scout's record.** A scout that renumbers its base can also record the new base's
  digest. The search records what each payload was really fitted on.
- **A bounded fault model, decided at run time.** Whether a second disk loss is within the promise
  depends on whether the first has healed, which no static schedule knows.

A seed costs about 3.5 CPU-seconds on a busy AMD EPYC host, for an average of 155 mission seconds
and 165 acknowledged deltas. A third of that is the model, and a quarter the runtime.

## Planted bugs

| Plant | Seeds that failed |
|---|---|
| No duplicate check | 25 of 25 |
| Acknowledgement after one copy | 25 of 25 |
| No fsync (one sync in five happens) | 25 of 25 |
| Age checked before duplicate | 14 of 25 |
| A rebase that only changes the base number | 8 of 25 |
| A read below the reader's version | 7 of 25 |
| Voting while recovering | 14 of 100 |

Voting while recovering failed 12 of the 20 `elections` seeds and 2 of the other 80, which is the
case for narrow mixes. (A fifteenth seed failed on the first bug below.) The read plant removes the
replica's check and the tablet's; the failures that were inspected came from the tablet's.

## Bugs found

| Bug | Frequency | Cause |
|---|---|---|
| A tile never reaches a wiped tablet | 3 of 925 seeds | A delayed `FeedAck` from the tablet's previous boot was applied to its new subscription. The feed then sent differences from a view that the tablet no longer had, forever |
| A replica stops on a disk error | 1 of 925 | The error handler called `sync` to reopen the transaction, and that failed too. It took two one-off errors 45 ms apart, so the search's disk errors now last for seconds |
| Acknowledged deltas are lost | 3 of 600 | A replica took an unused disk and a clock before its landing time as proof of a first start, and skipped recovery. A rollback to the pre-launch disk with a clock that restarts from zero looks the same |
| A shard stops for good after one wipe | 2 of 700 | A member was wiped while a learner replaced another that had only crashed. The learner's empty start counted as a second lost disk, so neither finished recovery, although all three held the whole log |
| A tile reaches the tablet after 8 minutes | 3 of 600 | The feed batches tiles until their gains times their waits reach a price. A shard's last tile, with a gain of 0.165 m2, needed 485 s to reach it alone |
| A restarted tablet does not subscribe to a shard | 1 of 3,200 | Its first read got no reply. The leader's announcements have epoch 0, as the tablet had until that reply, so each counted as an answer and postponed the retry by 14 s |

The loss of deltas was suspected from reading the code, but 925 seeds with clock offsets of up to 20 s
had not produced it. It appeared once clocks could restart from zero. Suppressing the false first
start took two of those seeds from 26 and 60 violations to none.

A seed reproduces a failure only on the same code, since any change of timing changes the run. A
regression test therefore has to build its interleaving directly.

## Not covered

Corrupt records, a full disk, `tilemesh recover`, memory pressure, more than six replicas, and a
disk that acknowledges an fsync without doing it.

## The final search

Seeds 10,000 to 19,999 at commit `0c24050`, none used before: no violation and no failure of progress.
Ten machines of 8 cores took 7 to 12 minutes for 1,000 seeds each.

After the work on hot shards and repairs, seeds 20,000 to 29,999 passed at `d6b844a`, seeds 40,000 to
49,999 at `4778f07`, and seeds 50,000 to 59,999 at `fb9d72f`. Each set took six or eight such machines about
15 minutes. These missions are too small for
hot-shard placement, which the [independent check](independent-check.md) covers on real processes.

### After the shards' starts changed

New seeds, simulated. None lost a delta or gave a wrong answer.

| Search | Seeds | Result |
|---|---|---|
| Consensus | 300 from 8300000, 360 from 8700000 | Two false failures, below |
| Recovery | 60 from 8600000 | Clean |
| Faults | 8400 to 8429; `--compound` 8500 to 8519; `--field` 8900 to 8905 | Clean |
| Faults, with the layouts changed to one floor | 8800 to 8839 | Clean |
| `--recoveries` | 8200 to 8212, 8220 to 8225 | Clean |
| `--tall` | 8100 to 8107 | **8105 stalls.** A seed takes 150 to 370 s of processor time on a loaded host, so these ran with a watchdog of 1,200 s instead of 300 |

**Seed 8105.** All replicas lose power twice in flight, and six of them hit the building. So does a scout that never restarted. All do so at least 14 s after a restart, and the three whose flights were read had just begun a steep climb.
The sensor has 24 x 18 pixels, so surface between its rays is the likely cause, not the power cuts. Three shards are each left with a destroyed in-sync member and two restarted ones, which needs the operator. The mix `restarts` allows no
such recovery, and the check was left as it is. With the recoveries allowed, the same case drains with no violation.

**False failures of the consensus search.** In each, the replicas did what the manual says.

| Seed | The search's error |
|---|---|
| 7740055 | Its writer followed a leaderless redirect to dead members for ever. A scout searches on, which a test now shows |
| 8300195 | It excused a restart beside a destroyed member only with three in sync. With two, the operator is needed as well |
| 8700252 | Its proof of a stall ignored that both in-sync disks lacked a commit that a voter knew. The replicas rightly refused to elect either |

The last two now require progress after the operator's recovery.

## What the search injects and checks

The search flies tiny missions (3 to 6 replicas, 3 to 5 scouts, 18 tiles, 75 s and a drain) in the simulator, with the real nodes. Run it from a checkout:

```sh
.venv/bin/python -m tests.faults.search --seeds 0:10000 --workers 16
.venv/bin/python -m tests.faults.search --seeds 4711 --output runs/seed-4711   # one case, kept
.venv/bin/python -m tests.faults.search --seeds 0:50 --mutation skip_fsync        # must fail
.venv/bin/python -m tests.faults.search --field --seeds 0:700                  # field conditions
```

A failure prints the command that reproduces it on the same commit. `make test` runs every mix and the planted bugs of `tests/faults/plants.py`.

| | |
|---|---|
| Faults | Every kind above; a crash just before or after a commit; a disk that fails every sync for up to 30 s; one-way and flapping links; stalled applies with lost appends |
| Frames | Loss up to 45%, bursts, duplication, reordering, 127-byte frames, 60 kbit/s |
| Messages, end to end | Loss, lost acknowledgements, and duplicates and delays of up to 25 s that outlive restarts |
| Clocks | Offsets of up to 20 s that change at each boot, rate errors of 2%, and clocks that restart from zero |
| Merging | `max_base_age` from 0 to 16, with and without `send_redundant`, fetched and blank bases |
| Checked at once | Two disks hold a delta, synced, when a replica acknowledges it; a sent delta never changes |
| Checked afterwards | The audit; each payload was fitted on the base that it names; every sample is counted once; no node was stopped |
| Progress | Within 400 s of the sensors' end, every delta has an outcome, every shard has three equal copies, and the tablet holds every acknowledged version |

The search stays within [the guarantees](../../../docs/guarantees.md). It takes a second replica's disk only after the first loss has healed, except that two replicas of a healed swarm may fail at once. If a replica restarts while a destroyed one awaits replacement, a shard may need `tilemesh recover`, so that case is checked for everything but progress. If a shard loses its quorum within 30 s of the tablet's destruction, [progress is checked on a second flight](independent-check.md#a-destroyed-tablet-is-a-lost-voter) in which the tablet returns.

With `--field`, the drones explore on the shared channel, and no fault is held back: attrition, double losses, slow members, losses at launch, power cuts and the loss of two floors. Some faults wait for the worst moment, such as a change of members. Every case must make progress and pass the [independent checker](../../../tests/independent/promises.md).

## With a thermal camera

`--thermal` adds reports of people to any mix, and leaves each seed without it as it was. The tablet must then list everyone of whom its map has a report, and give no number twice. Four plain seeds and eight
under field conditions passed, with 48 candidates. The plain mixes' 8 x 6 pixels find almost nobody, so use `--field`.

Two of the first four seeds failed, by a gap in the search: it did not know the findings' writer, nor that searched floor is attached to a payload after its fit. It now intercepts that writer, and also accepts a payload that is a recorded fit plus findings.

## What the consensus search injects

`tests/replication/search.py` runs the service under random crashes (also at any sync), wipes,
rollbacks, corruption, pauses, cut links, duplication and delays of up to 15 s, and checks every
answer. Further mixes lose disks between an entry's commit and its apply, move replicas and destroy two
members at once, let voters with old disks change sides in a partition, and interrupt repairs. The test suite runs a few
seeds of each, and confirms that they catch every bug in `plants.py`.

    python -m tests.replication.search 0 10000
