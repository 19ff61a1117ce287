"""Loads a scenario from a TOML file or a packaged name, with `KEY=VALUE` overrides."""

import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Final

import msgspec

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import (
    BAG_SUFFIXES,
    MESH_SUFFIXES,
    RECORDING_TILE_M,
    ModelSection,
    Scenario,
)
from tilemesh.scenario.schema_errors import describe_schema_error
from tilemesh.scenario.text_files import read_text_file
from tilemesh.scenario.validation import validate_scenario

MAX_SCENARIO_CHARACTERS: Final = 1 << 20
_PACKAGED_DIRECTORY: Final = Path(__file__).with_name("packaged")


def list_packaged_scenarios() -> list[str]:
    return sorted(path.stem for path in _PACKAGED_DIRECTORY.glob("*.toml"))


def load_scenario(
    source: str | Path, overrides: Sequence[str] = (), seed: int | None = None
) -> Scenario:
    """Return the validated scenario, with `building.path` absolute.

    A path in the file is relative to that file; a path in an override is relative to the
    working directory. Raises ScenarioError for all bad input.
    """
    path = _find_scenario_file(source)
    document = read_document(path)
    _resolve_building_path(document, path.parent)
    for override in overrides:
        _apply_override(document, override)
    _resolve_building_path(document, Path.cwd())
    if seed is not None:
        document["seed"] = seed
    return parse_scenario(document)


def parse_scenario(document: dict[str, Any]) -> Scenario:
    """Return the validated scenario that a TOML or JSON document describes."""
    try:
        scenario = msgspec.convert(document, Scenario)
    except msgspec.ValidationError as error:
        raise ScenarioError(describe_schema_error(str(error))) from error
    if scenario.building.kind == "site" and "navigation" not in document.get("swarm", {}):
        swarm = msgspec.structs.replace(scenario.swarm, navigation="explore")
        scenario = msgspec.structs.replace(scenario, swarm=swarm)
    validate_scenario(scenario)
    if scenario.building.kind == "recording" and "tile_m" not in document.get("model", {}):
        return msgspec.structs.replace(scenario, model=ModelSection(tile_m=RECORDING_TILE_M))
    return scenario


def _find_scenario_file(source: str | Path) -> Path:
    names = list_packaged_scenarios()
    if isinstance(source, str) and source in names:
        return _PACKAGED_DIRECTORY / f"{source}.toml"
    if not Path(source).exists():
        raise ScenarioError(
            f"scenario {source} is neither a file nor a packaged name ({', '.join(names)})"
        )
    suffix = Path(source).suffix.lower()
    if suffix in (*MESH_SUFFIXES, *BAG_SUFFIXES) or Path(source, "depth.txt").exists():
        kind = "mesh" if suffix in MESH_SUFFIXES else "recording"
        raise ScenarioError(
            f"{source} is a {kind}, not a scenario; name it in a TOML file:\n"
            f"[building]\nkind = \"{kind}\"\npath = '{source}'"
        )
    return Path(source)


def read_document(path: Path) -> dict[str, Any]:
    text = read_text_file(path, MAX_SCENARIO_CHARACTERS)
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        message = f"{path} is not valid TOML: {error}"
        if location := re.search(r"at line (\d+)", str(error)):
            line = text.split("\n")[int(location[1]) - 1]
            message += f": {line[:120]!r}"
            if "\\" in line:
                message += "; write a path with backslashes in single quotes"
        raise ScenarioError(message) from error


def _resolve_building_path(document: dict[str, Any], directory: Path) -> None:
    building = document.get("building")
    if isinstance(building, dict) and "path" in building:
        building["path"] = _resolve_paths(building["path"], directory)


def _resolve_paths(value: Any, directory: Path) -> Any:
    """Resolve a string or a list of them. The schema refuses any other value."""
    if isinstance(value, list):
        return [_resolve_paths(item, directory) for item in value]
    if not isinstance(value, str):
        return value
    try:
        path = directory / Path(value).expanduser()
        target = path.resolve()
        # The suffix selects the format, and the target of a symbolic link may have none.
        is_renamed = path.suffix and target.suffix.lower() not in (*MESH_SUFFIXES, *BAG_SUFFIXES)
        return str(path.parent.resolve() / path.name if is_renamed else target)
    except (RuntimeError, ValueError) as error:
        raise ScenarioError(f"building.path = {value!r}: {error}") from error


def split_key(key: str) -> list[str]:
    """Return the names and indices of a key such as `faults[0].at_s`."""
    return re.findall(r"[^.\[\]\s]+", key)


def _apply_override(document: dict[str, Any], override: str) -> None:
    """Set one key, such as `radio.loss=0.5` or `faults[0].at_s=30`."""
    key, separator, text = override.partition("=")
    names = split_key(key)
    if not separator or not names:
        raise ScenarioError(f"--set {override}: expected KEY=VALUE, such as radio.loss=0.5")
    container: Any = document
    for depth, name in enumerate(names, start=1):
        index: str | int = name
        if isinstance(container, list) and name.isdecimal() and int(name) < len(container):
            index = int(name)
        elif isinstance(container, dict):
            container.setdefault(name, [] if name == "faults" else {})
        else:
            raise ScenarioError(f"--set {key}: {'.'.join(names[: depth - 1])} has no entry {name}")
        if depth == len(names):
            container[index] = _parse_value(text, expects_string=names == ["name"])
        container = container[index]


def _parse_value(text: str, expects_string: bool) -> Any:
    """Return `text` as a TOML value, or as a string if it is none."""
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except (ValueError, RecursionError):
        return text.strip()
    return text.strip() if expects_string and not isinstance(value, str) else value
