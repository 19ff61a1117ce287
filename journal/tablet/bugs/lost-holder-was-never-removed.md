# A destroyed holder was never removed, so later restarts ended all saving

Found by an independent check, which read the quorum rule against the documented limit: "a majority lost within about 15 s".

A restarted holder has no vote until a quorum has verified it, unless all holders answer. With five replicas there is no spare, and the set
shrank only to an odd count, so one destroyed holder stayed a member for good. Two restarts at any later time then left two votes of five, and
no answer of all. No marker was saved again, and a restarted tablet never served a route. With three replicas, one restart sufficed.
All 12 cases of the new test failed.

The search missed it for two reasons. It has twelve replicas, so always a spare, and its fault model counts a destroyed member as a fault for as long as it is one.
A test that lost three of five holders one by one had been changed to four of eight, and is back.

| Option | Result |
|---|---|
| Let four of five restarted holders count, as the shards do | Not built. Two old disks beside a silent holder would complete a read that lacks a saved write |
| Shrink at once to any count | Tried earlier: [each false suspicion cost slack](../decisions/operator-registers.md) |
| Shrink to any count of two or more, after 30 s of failure while reads were complete | Chosen. All 12 cases pass, and the set grows again when the holder returns |

Four holders need the same three answers as five with a dead one, and can all answer. The price: if the absent holder would have returned, it no longer
makes up for two that are destroyed at once meanwhile.
