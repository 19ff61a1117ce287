# A tablet that was restored from a backup repeated a sortie

**Found by** an independent test of the operator's commands.

**How it showed.** The only tablet's directory was one sortie old. `sortie` prepared that number again: 7 tiles' versions fell, and 82 versions had two digests.

**Cause.** `--number` was optional with one tablet, and nothing on a restored disk tells of a later sortie.

**Fix.** `--number` is always required, and a higher one than the directory's next leads to `--from`. A directory that has the archive of the sortie to prepare is refused too.

**Cost.** Scripts for one tablet must pass `--number`. An operator who states a number twice still repeats it.

**Test.** `tests/cli/test_sortie_handover.py`.

**Rejected.** A first epoch that follows from the launch time needs no operator. But a site has 128 blocks of epochs, and a day has more possible launches than that; and two plans of one number still could not be collected.
