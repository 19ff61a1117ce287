"""Consensus for one group: Raft's terms, elections and log matching, with an in-sync set.

A `Configuration` names the voters, and among them the in-sync members. The other voters are
witnesses, which need no log. It names each voter by its incarnation, so a replica that restarts
is a new voter, whatever its disk holds. Five rules give safety, and none uses a clock:

1. An entry commits once every in-sync incarnation, at least two, has stored it. While a
   configuration is pending, the in-sync members of the old and the new one must have.
2. An incarnation becomes in sync only when it stores every entry that may be committed.
3. A configuration commits, and a leader is elected, by a quorum of the old and of the new voters.
   A voter refuses a candidate with an older configuration than its own. A leader commits a
   configuration of its own term before any entry.
4. Only an in-sync member is elected. One that has restarted must also show that its log is as
   recent as that of an in-sync member that has not restarted, or as those of all in-sync members.
5. Nothing commits under a sealed configuration, which names the last entry that may be committed.
   In place of 4, any voter whose log holds that entry may be elected.

By 3, a leader's configuration is no older than the last committed one. By 1, 2, 4 and 5, its log
then holds every committed entry. A deposed leader commits nothing further: it waits for its
successor, which was in sync, and removing that member needs a quorum, which knows the new term.
`quorum.py` says when a restarted voter counts.
"""
