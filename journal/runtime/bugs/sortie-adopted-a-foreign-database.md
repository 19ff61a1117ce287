# `sortie` adopted another mission's map

**Found by** an independent test of the operator's commands.

**How it showed.** `node` refused a database from another mission's backup, but `sortie` rewrote its owner, and the shards merged the other building into 5 tiles. `export` accepted the file too.

**Cause.** Both opened the database without the check that a node makes.

**Fix.** `sortie`, `view` and `export` make that check. Its message names only the database: it had advised moving the directory, which holds the only archives. `sortie` also refuses an archive without any segment whose first four frames are well formed but fail their checksums; it had called that damaged, and appended to it.

**Cost.** `sortie` reads the archives up to twice more.

**Test.** `tests/cli/test_sortie_handover.py`.
