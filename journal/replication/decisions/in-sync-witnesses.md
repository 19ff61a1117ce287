# Surviving two lost members: an in-sync set and witnesses

## The problem

With a majority of three, two lost members stopped a shard for good, and so did one lost and one
restarted. The first start was safe only because of the drone's position. `docs/replication.md` has the
resulting rules.

## Options

| Option | Messages per write | Survives two of three | Verdict |
|---|---|---|---|
| Raft with three members | 4 | No | Replaced |
| Raft with five full members | 8, and twice the entry bytes | Yes | Not built. Appends were the largest cost of replication already, and a fourth and fifth neighbour on other floors are often two hops away. It would wait for the second fastest of four followers, so its latency would be lower |
| Commit on all in-sync members; change that set by a wider quorum | 4 | Yes | Chosen |
| The same, with changes as log entries | 4 | Yes | A witness would need the log's terms. A configuration with its own version needs none |

The price is that a commit waits for the slower follower, up to 4 s, and that a follower can no longer
infer a commit. The feed therefore comes from the leader, and followers learn of commits lazily.

**Seven voters, not five.** By calculation, with a fifth of the drones lost over 200 s and a 20 s window,
three of five voters are lost together in 0.24% of the shards, and four of seven in 0.02%. Witnesses hear
only configurations, and one poll a minute.

## A restart makes a new voter

The earlier recovery handshake had to hear every other member, which is exactly what a destroyed one
prevents. Hearing only a quorum is unsafe: the replica's vote from before its restart may still be in flight
to a candidate that it did not hear. Naming incarnations in the configuration removes the handshake.
Recovery is then an ordinary change of voters, and a disk is trusted only when no majority of
unchanged voters exists, with one more voter to outvote an old disk.

The launch is that case too, so no position is needed. Four of five or five of seven voters must be
present. Three of five cannot be enough: one of them may have been rolled back to its launch disk after
it helped the other two. Without collisions, all 48 groups of `pollard` have proposed their first configuration after 0.4 s.

## What the searches found

No broken promise, and six ways to stall:

| Found by | Stall | Fix |
|---|---|---|
| Consensus search | A new witness disowned its state between its invitation and the configuration, and another of four voters was wiped | Only a restarted replica disowns its state, and half of the voters suffice if all answer |
| Consensus search | Two witnesses were cut off while two members were destroyed. The leader proposed only the three members as voters, which could never commit | Voters become fewer only once all remaining ones have replied |
| Consensus search | The only eligible member had missed the configuration that made it one | A replica answers an older configuration with its own |
| Consensus search | A former witness redirected clients to a destroyed leader for ever | A client's request makes it look for the leader |
| Fault search | A reply omits the incarnation that the configuration names. A former voter omitted it by an old configuration, so its replies were ignored | Omit it only by the committed one |
| Scripted test | A follower with a full disk held up commits as a joining member | They wait 1.5 s for a joining member |

The existing mixes with moves and double losses caught only 5 of 11 new plants in 30 seeds. A mix in which voters
forget a partition's decisions and then change sides, or never receive configurations, caught five more within 40 seeds.
The last, a former voter that counts for an old configuration, has a scripted test. The slow-apply mix
had to wait longer before its disk loss, since an entry now commits only after the lagging member is dropped.

## Failure detection without heartbeats

Heartbeats would have cost about 2.4 MB in 175 s of `pollard`, by calculation. The mesh's beacons and routes
carry the same news. My wrong guess was that a silent neighbour is a dead one: in flight it has usually crossed a
slab, and the mesh needs seconds to reroute. With 48 replicas and 20 scouts, that caused 32 pre-votes and
42 removals from the in-sync set in 70 s. With 5 s of grace for a flying neighbour, there were 5 and 17 in 60 s.

## Placement

A leader that moved to every nearer replica as they landed made 76 leadership changes and 116 member changes in
150 s of `pollard`. Now the first voters are matched to the expected landing sites, and a shard moves to a
replica outside its block only when the detour has cost as much as a move: 61 and 100 in 100 s, by when
all replicas have landed. The two changes were not measured apart, and only the first run had a crash.

The groups for planned hotspots, the write throttle and shared bases are gone. The last two acted only on
writes of repeated evidence, so they cannot gain on other traffic.
