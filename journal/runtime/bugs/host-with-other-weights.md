# A host with other model weights counted as a copy of deltas that it refused

An independent test of the operator's tools replaced the weights on one host of four with the output of `tilemesh train`. Its
replica was in sync, but applied exactly the entries that the others refused. After that host's crash, 59 of 114 acknowledged deltas
were applied on no survivor.

A replica decides `WRONG_MODEL` when it applies an entry, from its own weights, and nothing compared those between hosts.

`tilemesh plan` now stores the model's hash in the plan, and `node` and `run_node` refuse another one before they write anything.
Sending the hash in replication messages would cost air time, and leave such a host's scouts running in vain. The plans of earlier
releases have no hash, and are not checked.

Test: `test_installation_with_other_weights_is_refused` in `tests/runtime/files/test_node_files.py`.
