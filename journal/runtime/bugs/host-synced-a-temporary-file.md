# A host ended on another config's temporary file

**Found by** a new test that starts three hosts from one directory.

**How it showed.** `node` ended with `FileNotFoundError` for `.host_time.json.N.partial`.

**Cause.** It lists the directory and then syncs each entry, while the other command renames that file.

**Fix.** An entry that has vanished needs no sync.

**Cost.** None.

**Test.** `test_nodes_learn_that_the_time_lacks_an_outage_of_all_hosts` met it, by timing.
