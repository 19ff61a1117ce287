# A running replica whose database was deleted still counted as a copy

An independent test of the core deleted the files of three running replicas, 70 s apart. Nothing was noticed, deltas were
acknowledged while no file existed, and a restart lost all 604 of them.

SQLite keeps writing to a file that has no name any more. So `SqliteDisk.sync` now compares the inodes at the paths of the database
and its WAL with those that it opened, after the commit and before anything is confirmed. On a mismatch the sync fails.

Reopening an empty database would have been within the fault model for one disk. But one `rm -r` hits all replicas of a host, and
the open connections then hold the last copies. So the database is first copied back from the open connection. Another file that has
taken its name is kept as `.damaged`, or stops the node if it belongs to another mission or node.

It costs two `stat` calls for each sync. An idle replica notices within one pass of its scrubber, and a crash before that loses the
copy, as a wipe does.

Test: `tests/runtime/files/test_database_identity.py`.
