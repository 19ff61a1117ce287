"""Small sites on the hardware API, for the tests of `tilemesh sortie`."""

import json
import shutil

from typer.testing import CliRunner

from testbed.cli.bench import Bench
from testbed.cli.drivers import SITE
from testbed.runtime.fakes import create_hosts
from tilemesh.cli.main import app
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.json_files import write_checked_json
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world


def run_sortie_command(path, *options):
    arguments = list(map(str, ("sortie", path, *options)))
    return CliRunner().invoke(app, arguments, catch_exceptions=False)


def create_stopped_site(root, host_count=1, tablet_count=2):
    """Return a bench whose tablets have run for 4 s. `other` is tablet 1's, and `spare` unused."""
    swarm = {"drones": 4, "navigation": "explore", "radio_time_s": 600}
    keys = {"duration_s": 86_400, "building": {"kind": "site", **SITE}, "swarm": swarm}
    world = build_world(parse_scenario({**keys, "tablets": [{}] * (tablet_count - 1)}))
    plan_deployment(world, create_hosts(host_count), root / "tablet", 600)
    bench = Bench(RunDirectory(root / "tablet"))
    bench.other, bench.spare = (
        RunDirectory(shutil.copytree(root / "tablet", root / name)) for name in ("other", "spare")
    )
    bench.start_node("tablet")
    if tablet_count > 1:
        bench.start_node("tablet-1", directory=bench.other)
    bench.run_for(4)
    bench.stop_nodes()
    return bench


def age_launch_record(directory, name, off_s, has_rebooted=False):
    """Make it look as if the node had stopped `off_s` earlier."""
    record = json.loads((path := directory.path / "launches" / f"{name}.json").read_text())
    record["uptime_s"] -= off_s
    write_checked_json(path, record | ({"system_boot_id": "earlier"} if has_rebooted else {}))
