# One failed file call ended a node, the page or a host

An independent test of the core failed libc's calls for a few seconds. A failed `stat` or `opendir` stopped a replica or the tablet for good, a failed read of telemetry
ended the host's supervisor with all of its nodes, and a failed `stat` of the annotations ended the thread that keeps the page running.

Nodes expect only `sqlite3.Error` from their disk, and each call had to convert its `OSError` by itself. `Path.exists` and `Path.glob` look harmless, and raise for EIO.
The tests failed only SQLite's own calls.

`testbed/file_calls.py` now fails Python's calls too. It tells the uses of a call apart by six frames of their stack, and fails each use once, at a seeded index. So one mission
covers every use, and also those of the code that handles a failure. Beyond the three finds it showed:

| Call | Effect | Fix |
|---|---|---|
| The owner's check when a database is opened, and the sizes for the flash limit | The node ended at its boot | The disk's methods convert as a whole |
| The repair of a line file's torn tail, and the check for a late launch | The same | The first flush repeats the repair. After a failed check, the boot counts as a restart |
| Entering a launch on devices | `run_node` ended, in flight too | It tries again every 0.5 s, and announces no launch meanwhile |
| The map's `stat` in a request | HTTP 500 | The views in memory are served. Any other `OSError` gives 503 |

Telemetry keeps the last size that it measured, and a failed read of a followed file returns no lines yet.

A review of the device interfaces found two more:

- **Failed writes used up the flash.** A file's growth lowered the database's page limit before the write, and no failure restored it: 500 failures cost 6 MB. The limit now follows the file's real size after a failure.
- **A new JSON file was renamed before any fsync,** so a power cut could leave an empty launch record. Every such file is now synced, which costs two calls for each file of a plan.

Not covered: a command that starts on a failing disk still refuses to start, and the simulated world's own files, such as a simulated drone's flight log at its restart, and the final `run.json`, must be accessible.

Tests: `tests/runtime/files/test_failed_calls.py`.
