# The fault search counted one copy where three disks had the delta

**Found by** a full run of the tests: `test_recovery_during_a_partition_breaks_no_promise[1]` reported an acknowledgement with one synced copy.

**Cause.** The checker reads each log from where it had stopped. A recovery had replaced two logs by shorter ones, so it read from entries 55 and 58, and missed entry 48. A fresh read found the delta on all three members.

**Fix.** It reads a log from its start again if the term of the entry before its position has changed. It still counts only entries that it has read from a synced disk.
