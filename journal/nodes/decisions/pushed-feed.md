# The pushed feed

## The problem

The [earlier feed](tablet-feed.md) needed a subscription, and an acknowledgement for each window. On `field`, round trips of 8 s outlasted
its timeouts, so upper shards [were out of contact for minutes](../bugs/silent-upper-shards.md). With 1,000 drones, 41 of the tablet's
packets per second were feed control, and 7 were views. Its delays grew with the tile count: there, 16 m² waited 74 s.

## Decision

No view waits for a round trip. [The architecture](../../../docs/architecture.md#the-feed) lists the four messages.

| Need | Before | Now |
|---|---|---|
| Start | A subscription for each shard | The leader hears the tablet in a beacon |
| No version falls after a wipe | A confirmed read by the tablet | The leader confirms its index once for each nonce |
| Loss | An acknowledgement and a timeout | Sequence numbers in the leader's position report. The tablet asks after a gap |
| Flow control | A window | Credit in the beacons: `tablet/feed_credit.py` decides, and `replica/feed_schedule.py` obeys |
| Delay of a small gain | By the tile count | By the credit and the measured contention |

**Why the nonce suffices.** Whatever an earlier boot showed was committed before this boot drew its nonce. A leader that a quorum
confirms after it has heard the nonce has all of that. `testbed/faults/mutations.py` plants both halves of the bug: the fault search
catches `accept_earlier_nonce`, and `tests/nodes/feed/test_push.py` catches `tag_views_unconfirmed`, which needs a deposed leader that only the tablet hears.

**Only leaders send.** The nearest member saved hops, but would need its own confirmation, and an agreement on which member sends.

## Measurements

Simulated, one run each, against the parent commit.

| Seed 1 | Usable, s | `explored_s` | On the air, MB | Of which control and feed, kB | View delay p50, p90, s |
|---|---|---|---|---|---|
| A tower of `field`'s height, 280 s: before | 245 | 233 | 32.8 | 1,536 and 3,661 | 3.2, 17.6 |
| After | 185 | 162 | 29.9 | 1,077 and 2,947 | 2.4, 9.5 |
| `field-demo`, 100 s: before | 55 | | 4.89 | 161 and 224 | |
| After | 55 | | 4.13 | 149 and 103 | |

The tower's flights differ, which explains its times. On `field-demo`, 14 requests and separate statuses replace 184 control messages, and position
reports take 4,175 B instead of 4,395 B although they carry the statuses.

`field` has one run, which is no ablation: seed 2701 at 3b1c17b7, against seed 1203 at dc459b5.

| | dc459b5 | 3b1c17b7 |
|---|---|---|
| From a tile's first acknowledgement to its first view, p50 on floors 0, 7 and 11 | 1.9, 11.7 and 38.1 s | 1.2, 3.1 and 12.5 s |
| Feed and control bytes by 200 s | 6.0 MB | 5.8 MB |
| Delta and base bytes by 200 s | 3.8 MB | 7.8 MB |
| Usable | 225 s | 280 s |

The feed did not collapse, but the mission was later: a tenth of the top floor's tiles were first written after 257 s.

## What went wrong on the way

- **A wiped tablet waited for colour.** Whole views with their appearance take 1 to 2 kB, and their geometry 150 B. `field-demo` needed 31 s
  after a late wipe to have every tile again. With all geometry first, and markings in a second pass, it needs 14 s.
- **A recovered shard's blank tile fell to version 0** on a wiped tablet, since no leader sends blank tiles. The status names the epoch, so the
  tablet stores that epoch's blank version itself.

## Not done

The credit limited only views, until [the price](congestion-price.md) replaced it for new geometry. A new leader sends its first
changed tiles whole, since it does not know yet what the tablet holds.
