"""The plans of all sorties at one site, for the tools that read a run. No node gets one.

A sortie numbers its own drones from 1. Here, the drones of all sorties have the numbers of their
names as ids.
"""

from collections.abc import Sequence

import msgspec

from tilemesh.protocol.mission import MissionPlan


class SitePlan(MissionPlan, frozen=True, kw_only=True):
    """The other fields are those of the first sortie."""

    sortie_plans: tuple[MissionPlan, ...]

    def list_sorties(self) -> Sequence[MissionPlan]:
        return self.sortie_plans

    @property
    def own_drone_ids(self) -> range:
        return range(1, 1 + sum(plan.drone_count for plan in self.sortie_plans))

    @property
    def replica_ids(self) -> Sequence[int]:
        return [p.sortie.drone_offset + n for p in self.sortie_plans for n in p.replica_ids]

    @property
    def scout_ids(self) -> Sequence[int]:
        return [p.sortie.drone_offset + n for p in self.sortie_plans for n in p.scout_ids]


def join_plans(plans: Sequence[MissionPlan]) -> MissionPlan:
    if len(plans) == 1:
        return plans[0]
    return SitePlan(**msgspec.structs.asdict(plans[0]), sortie_plans=tuple(plans))
