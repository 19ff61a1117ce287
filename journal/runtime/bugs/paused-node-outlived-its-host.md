# A paused node outlived its killed host in a container

`test_all_processes_end_with_the_launcher` hung when the tests ran in a PID namespace. After SIGKILL of both the launcher and the supervisor, a node that a fault had paused stayed for ever, with its port and its files' locks.

It relied on the SIGHUP that Linux sends to a newly orphaned process group. A group whose new parent is in the same session, as a container's first process often is, is not orphaned.

Each node now asks for SIGCONT at its parent's death, and then ends in order like the others. That test shows it under `unshare --pid`.
