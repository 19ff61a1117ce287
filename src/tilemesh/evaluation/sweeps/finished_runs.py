"""Finds the finished runs in a sweep's directory, and refuses those of other inputs."""

import hashlib
from collections.abc import Collection, Iterable, Sequence
from importlib.metadata import entry_points
from importlib.util import find_spec
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from tilemesh.evaluation.sweeps.plan import SweepRun
from tilemesh.model import merge_rules
from tilemesh.runtime import radio_models
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import split_key
from tilemesh.scenario.schema import Scenario
from tilemesh.world.world import build_world, load_building


def compute_release_digest() -> str:
    """Identify the installed code, extensions and weights. Releases share their version number."""
    groups = merge_rules.ENTRY_POINT_GROUP, radio_models.ENTRY_POINT_GROUP
    names = {entry.module.partition(".")[0] for g in groups for entry in entry_points(group=g)}
    digest = hashlib.blake2s(digest_size=16)
    for spec in filter(None, map(find_spec, sorted({"tilemesh", *names}))):
        roots = list(map(Path, spec.submodule_search_locations or ()))
        paths = [path for root in roots for name in ("*.py", "*.npz") for path in root.rglob(name)]
        for path in sorted(paths) if roots else [Path(str(spec.origin))]:
            digest.update(path.read_bytes())
    return digest.hexdigest()


def match_finished_runs(
    runs: Sequence[SweepRun], paths: Iterable[Path], swept_keys: Collection[str]
) -> list[SweepRun]:
    """Return `runs`, each named as the directory in `paths` that has its scenario, if any."""
    planned = {run.name: run.scenario for run in runs}
    bases = {_encode_base(run.scenario, swept_keys) for run in runs}
    names: dict[bytes, list[str]] = {}
    for path in paths:
        scenario = RunDirectory(path).read_scenario()
        is_same = _encode_scenario(planned.get(path.name, scenario)) == _encode_scenario(scenario)
        if not is_same or _encode_base(scenario, swept_keys) not in bases:
            raise ScenarioError(
                f"{path} was flown with a different scenario; choose another --output"
            )
        names.setdefault(_encode_scenario(scenario), []).append(path.name)
    matches = ((run, names.get(_encode_scenario(run.scenario), [run.name])) for run in runs)
    return [run if run.name in found else run._replace(name=found[0]) for run, found in matches]


def check_buildings(paths: Iterable[Path]) -> None:
    """Raise `ScenarioError` if the mesh or the recording of a finished run has changed."""
    digests: dict[bytes, str | None] = {}
    for directory in map(RunDirectory, paths):
        if (flown_digest := directory.read_run().building_digest) is None:
            continue
        scenario = directory.read_scenario()
        is_mesh = scenario.building.kind == "mesh"
        if (key := msgspec.json.encode(scenario.building if is_mesh else scenario)) not in digests:
            building = load_building(scenario) if is_mesh else build_world(scenario).building
            digests[key] = building.compute_digest()
        if digests[key] != flown_digest:
            raise ScenarioError(
                f"{scenario.building.path} has changed since {directory.path} was flown; "
                "choose another --output"
            )


def _encode_scenario(scenario: Scenario) -> bytes:
    """Decoding turns a default such as 64 into 64.0, as reading `scenario.json` does."""
    if scenario.building.kind != "recording":  # The first release stored an unused default.
        scenario = replace(scenario, building=replace(scenario.building, depth_scale=None))
    return msgspec.json.encode(msgspec.json.decode(msgspec.json.encode(scenario), type=Scenario))


def _encode_base(scenario: Scenario, swept_keys: Collection[str]) -> bytes:
    document = msgspec.json.decode(_encode_scenario(scenario))
    for key in (*swept_keys, "seed"):
        _clear_value(document, split_key(key))
    return msgspec.json.encode(document)


def _clear_value(container: Any, names: Sequence[str]) -> None:
    if isinstance(container, dict | list):
        for index in container if isinstance(container, dict) else range(len(container)):
            if str(index) == names[0] and len(names) == 1:
                container[index] = None
            elif str(index) == names[0]:
                _clear_value(container[index], names[1:])
