# `view` merged two runs into one map when its directory was replaced

An independent test of the operator's tools left `tilemesh view run` open, moved the run away, and simulated another seed to the
same path. The page showed 8 tiles of one building and 9 of the other, all current, under one `mission_id`.

`MapArchive` took any new file at its path for the tablet's rebuild of a damaged database, and appended its later rows.

It now follows a new file only if that has the same layout, and the same view under every sequence that both have. The mission id
alone would not do, since simulations of one seed share it. Otherwise each request for the map is answered with 503, and says to
start the viewer again. Serving the old map on was rejected: its markers are found by path, and belong to the new run.

The same code failed every request while a rebuilt file was still empty. It now serves the views in memory meanwhile, with the last
status that it read, so that they turn stale. A replacement costs one read of the new file.

Tests: `test_reader_does_not_mix_in_a_run_that_replaces_its_own` and
`test_reader_serves_its_views_while_a_new_database_cannot_be_written` in `tests/nodes/tablet/test_storage.py`.
