# A write that the tablet's file had lost was answered as saved

Found by an independent check. `PUT` and `DELETE` wait for a quorum, and asked whether the register's present writes were saved. If `annotations.sqlite`
was deleted or damaged before the node had picked the write up, the register was empty, or was refilled with the earlier, saved write. Both counted as saved,
so the client got 204 for an edit that no disk held. The priority region had the same fault.

The wait now names the write that the request made. It ends only when a saved write equals or supersedes that one. A lost write gets 202, and the client repeats it.
