# One zeroed byte in an index stopped a replica

An independent test of the core zeroed the header length of one cell of the outcomes' index. SQLite then returns NULL as that key, and hashing it raised `TypeError`, which no handler of damage expects.

`RecordTable.list_items` now raises `CorruptRecordError` for an item that is not bytes, so the replica repairs its database. The other lists of that class already checked their types.

Whether a scan reaches such a cell depends on the shard's number: a first test with shard 0 ended each scan before it.

Test: `test_index_cell_without_a_key_counts_as_damage`.
