# A host crashed beside one that had the earlier plan

**Found by** an independent test of the operator's commands.

**How it showed.** The host of the air ended with `IndexError` when one with another drone count connected.

**Cause.** The hosts' connections used one key for all sorties, but node ids are per sortie.

**Fix.** From sortie 1 on, they use the sortie's frame key, so such hosts do not connect.

**Cost.** All hosts of a later sortie need this release.

**Test.** `tests/runtime/hosts/test_sortie_hosts.py`.
