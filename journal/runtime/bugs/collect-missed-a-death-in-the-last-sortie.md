# `collect` missed the death of all hosts in the last sortie

**Found by** an independent test of the operator's commands.

**How it showed.** The run was valid, and ended with sortie 0.

**Cause.** It joined only the sorties that had result files.

**Fix.** Each sortie that began before the last record counts, and one without results is interrupted.

**Cost.** None.

**Test.** `tests/runtime/hosts/test_sortie_hosts.py`.
