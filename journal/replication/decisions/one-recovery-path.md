# One path for the operator's recovery

## Problem

The tablet sent a message to a running survivor. `tilemesh recover` wrote a record into a database instead, which the replica executed
whenever it next found it, perhaps hours later. A decision that is stored must be checked for being outdated, and every check had a
counterexample:

| Check | Defeated by |
|---|---|
| A newer configuration voids it | The newer one may be the lost members' last, which the command could not read |
| So compare its time with the command's | A host with a fast clock |
| Wait until another node is in reach | A neighbour with an empty disk, which knows of no repair |
| Bind it to the change time of a token file | A block image has the same time, and `chmod -R` silently changes it |
| Skip a random number of epochs, in case it runs twice | Nothing, but it used up to a sixteenth of the epochs, and still took over |

A stopped replica cannot know what happened while it was stopped. So no rule could be right.

## Options

| Option | Verdict |
|---|---|
| The command approves through the tablet | One path, but none once the tablet is destroyed |
| The command joins the mesh, or opens a socket of the node | A new listener on every node, and different for the simulator, processes and hardware |
| The command leaves the tablet's message in a file beside the database (chosen) | The disk is the one thing that all three drivers share |

The file is only a transport. The message names the nonce of the survivor's boot, its configuration and its log's end, so a copy that
turns up later is void without any rule of its own. The command builds it from the survivor's disk, repeats it for 30 s, reads the
result from that disk, and removes the file. It used to print "takes over" without knowing.

The command no longer writes to a database, so the replica no longer takes the write lock before every read.

## What failed

The first version compared the whole report, as the tablet's path did. A log with a gap runs under a temporary copy id that its disk
does not have, so exactly the damaged survivors could not be recovered. The nonce alone names the boot.

## Cost

The operator must start the survivor first. Without the skipped epochs, a survivor that is rolled back to before its own recovery, and
then recovered again with no informed node in reach, can begin the same epoch twice. The tablet's path always had that limit.

## What the count of lost deltas missed

The recovery search found an acknowledged delta that an archive held and that was never restored. It was applied in epoch 5, withdrawn in
epoch 8, and restored and acknowledged in epoch 14, whose members were then all destroyed. The next epoch continued the log of epoch 8.
The archive cannot know whether the scout got that refusal and has submitted the samples again, so it must not restore. The loss stays, and
the command, which took any copy for a remaining one, now counts it.
