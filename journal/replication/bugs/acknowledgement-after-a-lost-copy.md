# An acknowledgement can leave when only one copy exists

The work on [two copies](../decisions/two-copies.md) recorded it. A shard writes on two copies, the follower syncs and confirms an entry, and its
disk is lost before the confirmation arrives. The leader then acknowledges. Nothing was changed, since no protocol can prevent this.

Take any run in which a leader acknowledges, and the last message that it received from the other holder. Destroy that holder just
after it sent that message. The leader receives the same messages, so it acknowledges in that run too.

| Option | Why it was not built |
|---|---|
| Confirm twice | The window moves to the second confirmation, at twice the round trips |
| Let the scout collect confirmations | The window moves to the scout |
| Always require three copies | Already the rule while a third replica is available. Without one, a single crash would stop all writes |

The result equals the loss of that disk just after the acknowledgement: the delta survives it, and is copied again.
`test_two_copies_exist_when_the_acknowledgement_leaves` is an expected failure.
