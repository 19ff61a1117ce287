# Two copies at every acknowledgement

## The problem

A leader acknowledged a delta as soon as it applied the entry, because an applied entry is committed.
But "committed" says that two copies existed once, and promise 1 is about the moment of the
acknowledgement. A directed test showed the difference: hold back a follower's applies, wipe the
leader, and let the follower win the election. Reading every way to an `APPLIED` found three more.

| Path | Why one copy sufficed |
|---|---|
| A new leader inherits an entry | As a follower it had inferred the commit from the old leader's copy |
| The operator's override | It declares the whole log committed |
| A follower is wiped between the commit and the apply | The leader knew of the restart, but did not look again |
| A follower's reply from before a wipe arrives after its first "recovering" reply | Only the recovery request invalidated old replies, and that can be lost |

Each has a test in `tests/replication/test_writes.py` that fails on the earlier code.

## Options

| Option | Verdict |
|---|---|
| Apply nothing until an entry of the new term commits | Closes only the first path. The override commits its own entry |
| Confirm every acknowledgement in a new round | Closes all, but doubles the round trips of every write. Not built |
| Check the confirmations again at the apply; use a new round for an inherited entry, or if the check fails | Chosen. An ordinary write still costs one append and one reply per follower |

No protocol can close the last gap: a disk that is lost while its confirmation is in flight. That is
the single fault which the second copy exists for, and `docs/guarantees.md` now says so.

## Why the searches missed it

The fault search excused every copy that any replica had ever lost, so its check could not fail here.
The consensus search counted no copies at all. Both now share one counter, which excuses a lost copy
only for a leader that led and had the request before the loss, and has had no recovery request since.

The exact counter alone found nothing, since an apply follows its commit within milliseconds. A new mix
stalls all applies, drops the appends to one member, loses a disk, and then drops all appends.

| Seeds that fail | Inherited entry planted | Ignored restart planted | Nothing planted |
|---|---|---|---|
| Consensus search, earlier mix, exact counter | 0 of 100 | 0 of 100 | 0 of 600 |
| Consensus search, new mix | 44 of 100 | 22 of 100 | 0 of 600 |
| Fault search, new mix | 12 of 20 | 6 of 20 | 0 of 40 |

## After commits began to wait for every in-sync member

The fault search then missed three plants. No check had to change.

- **One copy.** The commit index is now the minimum of the members' match indices, so a true `is_stored`
  alone committed nothing early. The plant now also commits the leader's last index: 6 of 6 seeds fail.
- **Inherited entry** and **ignored restart** still create their bugs, but the mix no longer left an
  entry with one copy. Each row below includes the rows above it.

| Change of the mix | Inherited entry | Ignored restart |
|---|---|---|
| The loss waits until the lagging member is out of sync, and a rollback reaches back to the stall's start | 3 of 15 | 0 of 15 |
| The lagging replica is never the one that loses its disk | 11 of 15 | 1 of 15 |
| Most stalls end within the contact timeout. With one follower lagging and the other restarted, a leader of three then steps down, and its own entries become inherited ones | 7 of 15 | 2 of 15 |
| Healing is checked before each stall, since a lagging replica held back most later losses. Stalls are more frequent, and lose any other replica's disk, nearer to their end | 5 of 15 | 12 of 22 |

From the third row on, the counter also treats an append reply from a new incarnation as notice of a restart.
