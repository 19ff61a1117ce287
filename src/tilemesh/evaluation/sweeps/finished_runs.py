"""Finds the finished runs in a sweep's directory, and refuses those of other inputs."""

import hashlib
from collections.abc import Collection, Iterable, Sequence
from importlib import resources
from pathlib import Path
from typing import Any

import msgspec

from tilemesh.evaluation.sweeps.plan import SweepRun
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import split_key
from tilemesh.scenario.schema import Scenario
from tilemesh.world.world import build_world, load_building


def compute_release_digest() -> str:
    """Identify the installed code and model weights. Releases share their version number."""
    root, digest = Path(str(resources.files("tilemesh"))), hashlib.blake2s(digest_size=16)
    for path in sorted([*root.rglob("*.py"), *root.rglob("*.npz")]):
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
        is_same = planned.get(path.name, scenario) == scenario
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
