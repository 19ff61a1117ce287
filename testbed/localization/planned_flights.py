"""Flies planned scouts with the localizer, in generated and irregular buildings."""

from testbed.localization.buildings import write_scenario
from tilemesh.localization.localizer import Localizer
from tilemesh.scenario.loader import load_scenario, parse_scenario
from tilemesh.world.world import build_world


def is_ever_lost(world, timed_frames):
    localizer = Localizer(world.grid, world.building.floor_levels_m, speed_m_s=1)
    for t, frame in timed_frames:
        localizer.correct_frame(t, frame)
        if localizer.is_lost:
            return True
    return False


def list_lost_planned_scouts(building, seed):
    document = {"seed": seed, "duration_s": 30, "swarm": {"drones": 16}, "building": building}
    world = build_world(parse_scenario(document))
    return [
        node_id
        for node_id in world.flight_plan.flights
        if is_ever_lost(
            world,
            (
                (t, world.render_frame(node_id, index))
                for index, t in enumerate(world.get_frame_times(node_id))
            ),
        )
    ]


def create_world(directory, name, *overrides, seed=21):
    return build_world(load_scenario(write_scenario(directory, name), overrides, seed))
