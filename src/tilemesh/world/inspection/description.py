"""Describes a world before it flies."""

import numpy as np
from scipy.sparse.csgraph import shortest_path

from tilemesh.protocol.mission import TABLET_ID
from tilemesh.world.arrays import FloatArray
from tilemesh.world.building import Building
from tilemesh.world.motion.flight import FlightPlan
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.world import World

Row = tuple[str, str]


def describe_building(building: Building) -> list[Row]:
    minimum, maximum = building.bounds
    size = " x ".join(f"{length:,.1f}" for length in np.subtract(maximum, minimum))
    face_count = len(building.faces)
    return [
        ("Bounds", f"{size} m, from {_format_point(minimum)} to {_format_point(maximum)}"),
        (
            "Geometry",
            f"{face_count:,} faces" if face_count else f"{len(building.vertices):,} points",
        ),
        (
            "Floors",
            f"{len(building.floor_levels_m)}, at z = {_format_point(building.floor_levels_m)} m",
        ),
        ("Entrance", _format_point(building.entrance)),
        *(("Note", note) for note in building.notes),
    ]


def describe_mission(world: World) -> list[Row]:
    grid, plan = world.grid, world.flight_plan
    shape = " x ".join(map(str, grid.shape))
    tile_size = " x ".join(f"{length:g}" for length in grid.tile_size_m)
    replica_count = world.create_mission_plan(b"").replica_count
    hotspot_count = sum(scout.is_hotspot for scout in plan.scout_flights)
    rows = [
        ("Tiles", f"{grid.tile_count:,} ({shape}) of {tile_size} m"),
        (
            "Scouts",
            f"{len(plan.flights) - replica_count}, of which {hotspot_count} circle landings",
        ),
    ]
    if world.scenario.swarm.is_exploring:
        return [
            *rows,
            ("Relays", f"{replica_count} replicas, which choose their own positions"),
            (
                "Reference",
                f"a planned sweep that ends at {plan.sweep_end_s:.0f} s. The picture shows that "
                "plan; the drones steer themselves",
            ),
        ]
    hop_counts = count_hops(world)
    rows += [
        (
            "Relays",
            f"{len(plan.stations) - 1} replicas, the last landed at "
            f"{max(station.landing_s for station in plan.stations):.0f} s; hops to the tablet: "
            f"up to {hop_counts[np.isfinite(hop_counts)].max():.0f}",
        ),
        (
            "First sweep",
            f"ends at {plan.sweep_end_s:.0f} s of {world.scenario.duration_s:g} s",
        ),
    ]
    if world.recording:
        held_out_count, frame_count = len(world.held_out_frames), len(world.recording.frames)
        return [*rows, ("Frames", f"{frame_count}, of which {held_out_count} are held out")]
    floors = range(len(world.building.floor_levels_m))
    return [*rows, *(_describe_floor(plan, floor) for floor in floors)]


def _describe_floor(plan: FlightPlan, floor: int) -> Row:
    flights = [flight for flight in plan.flights.values() if flight.floor == floor]
    relays = [item.get_position(item.arrival_s) for item in flights if item.role == "replica"]
    positions = ", ".join(_format_point(position) for position in relays) or "none"
    return f"Floor {floor}", f"scouts: {len(flights) - len(relays)}; relays: {positions}"


def count_hops(world: World) -> FloatArray:
    """Return the fewest hops from the tablet to each station, or inf."""
    site = RadioSite(world)
    positions = [station.position for station in world.flight_plan.stations]
    distances = np.array(
        [[site.compute_nominal_distance(a, b) for b in positions] for a in positions]
    )
    return np.asarray(shortest_path(distances <= site.radio.range_m, indices=TABLET_ID))


def _format_point(point: tuple[float, ...]) -> str:
    return f"({', '.join(f'{value:.1f}' for value in point)})"
