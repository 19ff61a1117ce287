# `plan`, `recover` and `collect` hid four failures

**Found by** an independent test of the operator's tools, and by following its leads.

| How it showed | Cause | Fix |
|---|---|---|
| `plan` counted a repeated line as two hosts, so both copies of a delta could be on one computer | Lines were not compared | It refuses a repeated line. It warns of a shared address, which is valid behind NAT |
| On a full disk, `plan` and a PDF export ended with a traceback and exit code 1 | SQLite and Matplotlib raise no `OSError` | Both name the file, and exit with 2 |
| `recover` said only "Nothing was changed", with exit code 0, when it could read no disk | It described only shards with lost voters | It names each unreadable disk, and exits with 2 if it could read no replica |
| An interrupted `collect` could leave a valid run without a replaced tablet's markers | They were merged after the run was published | They are merged in the staging directory |

**Cost.** None. Two names of one computer still count as two hosts.

**Test.** `tests/cli/test_operator_errors.py`, which failed before.
