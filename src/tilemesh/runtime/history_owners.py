"""Tells a node's history records from those of another node or mission."""

from collections import Counter
from contextlib import suppress

import msgspec

from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines


class _RecordOwner(msgspec.Struct):
    node: str
    boot: int = -1
    mission: str | None = None
    """None in the records of earlier releases, whose plans have no stamp."""


def count_history_records(
    directory: RunDirectory, plan: MissionPlan, name: str
) -> tuple[Counter[int], str | None]:
    """Return the count of the node's own records by boot, and the owner of any foreign record."""
    boot_counts, foreign_owner, mission_id = Counter[int](), None, plan.mission_id
    own_missions = {mission_id} if directory.has_stamped_plan(plan) else {mission_id, None}
    for line in read_complete_lines(directory.get_history_path(name)):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):  # The audit reports such a line.
            owner = msgspec.json.decode(line, type=_RecordOwner)
            if owner.node == name and owner.mission in own_missions:
                boot_counts[owner.boot] += 1
            elif owner.mission is None:
                foreign_owner = f"{owner.node} of an earlier release"
            else:
                foreign_owner = f"{owner.node} of mission {owner.mission}"
    return boot_counts, foreign_owner
