# `audit` and `replay` gave a verdict on an incomplete directory

An independent test of the operator's tools removed parts of a sound run. Without `nodes/`, `replay` said "all bit-exact"; without
`history/`, `audit` reported 190 violations. One host's directory gave 184.

**Cause.** Both took whatever files existed.

**Fix.** `evaluation/audit/completeness.py` requires each disk that no recorded fault removed, a record of each node, and each
history whose telemetry reports an answer. It also refuses a torn or damaged history, a disk that cannot be opened, a logged delta
of a boot that ran during a recorded outage, and files that grow during the audit. The exit code is 2.

**Options.**

- A manifest of file sizes in `run.json` would find any truncation, but earlier releases and killed runs have none. Without it, a
  history that is cut exactly at the end of a line still gives violations.
- Refusing every delta of an unknown boot would hide an invented one. So that needs an outage of its scout too.
- `report` could refuse as well, but a host that burnt leaves no directory, and its mission's map can still be scored. Such a
  report is invalid, and has `is_audited` false.

**Test.** `tests/evaluation/audit/test_incomplete_runs.py`. The original five cases now all exit with 2. The test of single copies had
deleted disks to lose them, and now empties their logs.
