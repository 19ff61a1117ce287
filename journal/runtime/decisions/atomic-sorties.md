# One rename commits a sortie

**Problem.** `tilemesh sortie` changes a plan, the scenario, a config for each node and host, the time, the drones' disks and the tablet's database.
[An interruption between two of them](../bugs/interrupted-sortie-blocked-a-tablet.md) left a tablet that could not start, or one with another sortie's views.

| Option | Result |
|---|---|
| Order the writes, with the plan last | The earlier design. Configs and the scenario must match the plan, so no order is safe |
| Keep configs and the scenario per sortie | Not built. Operators start and edit `configs/NAME.json`, and every reader of `scenario.json` would change |
| Stage a whole directory, and exchange it | Not built. It copies the tablet's database, 364 MB after 29 sorties, on a disk that may be full |
| **Stage the new files, commit them by one rename, and rename them into place** | Chosen. The last step needs no space, and any start of a node repeats it |

The order is:

1. The drones' directory is built and synced in `OUTPUT/.sortie.partial`. The tablet's new files are staged from it, as `--from` does.
2. The tablet gains archived entries and checkpoint records. Both are harmless without the plan: entries are those of earlier sorties, and a record counts only if a manifest names its state.
3. Ctrl-C is ignored from here on. The output is published, with `plan.json` last. Then the rename commits the tablet.
4. The files move into place, and the tablet stores its first views and votes.

A power cut between the two renames of step 3 leaves a complete output and the earlier sortie, as on any tablet that has yet to run `--from`. One in step 4 leaves a tablet like one that adopts after
the launch: it is fed the first views by radio.

The tests take a snapshot before each file call that changes the directories, check that each staged file is synced before its rename, and fail each statement once with a full disk and with Ctrl-C.
They do not reorder the file system's writes.
