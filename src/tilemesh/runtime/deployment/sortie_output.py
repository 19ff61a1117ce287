"""The directory that `tilemesh sortie --output` writes. It has a plan only once it is complete."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Final

from tilemesh.runtime.deployment.host_time import HOST_TIME_NAME
from tilemesh.runtime.disk import sync_path
from tilemesh.runtime.history_files import CARRIED_HISTORY_NAME
from tilemesh.runtime.run_directory import MISSION_STAMP_PREFIX, RunDirectory
from tilemesh.runtime.staged_update import STAGING_NAME, open_staging_directory
from tilemesh.scenario.errors import ScenarioError

_ENTRY_NAMES: Final = (
    "plan.json",
    "scenario.json",
    "sorties",
    "configs",
    "launches",
    "nodes",
    "history",
    "telemetry",
    "flights",
    CARRIED_HISTORY_NAME,
    HOST_TIME_NAME,
)


@contextmanager
def stage_output(output: RunDirectory) -> Iterator[RunDirectory]:
    """Yield the directory to fill before `publish_output`. An exception leaves no entry."""
    if (output.path / STAGING_NAME).exists() and not (output.path / "plan.json").exists():
        _remove_entries(output)  # Those of an interrupted `publish_output`.
    if (output.path / "plan.json").exists() and (output.path / "sorties").exists():
        raise ScenarioError(
            f"output directory {output.path} already holds a sortie. If an interrupted command has "
            "written it, adopt it with --from; otherwise choose another directory"
        )
    output.check_unused()
    if name := next((name for name in _ENTRY_NAMES if (output.path / name).exists()), None):
        raise ScenarioError(f"output directory {output.path} has {name}; choose another directory")
    try:
        output.path.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise ScenarioError(f"cannot create output directory {output.path}: {error}") from error
    with open_staging_directory(output.path) as staging_path:
        try:
            yield RunDirectory(staging_path)
        except BaseException:
            with suppress(OSError):
                _remove_entries(output)
            raise


def publish_output(output: RunDirectory) -> None:
    """The caller has synced the staged files. No command reads a directory without plan.json."""
    staging_path = output.path / STAGING_NAME
    for path in sorted(staging_path.iterdir()):
        if path.name != "plan.json":
            path.rename(output.path / path.name)
    sync_path(output.path)
    (staging_path / "plan.json").rename(output.path / "plan.json")
    sync_path(output.path)
    sync_path(output.path.parent)


def _remove_entries(output: RunDirectory) -> None:
    paths = (output.path / name for name in _ENTRY_NAMES)
    for path in *paths, *output.path.glob(f"{MISSION_STAMP_PREFIX}*"):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
