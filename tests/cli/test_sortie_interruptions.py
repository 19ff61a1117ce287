"""`tilemesh sortie` leaves the earlier sortie or the new one, wherever it is interrupted."""

import errno
import os
import shutil
import signal
import sys
import tarfile
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest

from testbed.cli.sorties import create_stopped_site, run_sortie_command
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.runtime.deployment.node_config import load_config
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

FILE_CALLS = ("open", "fsync", "mkdir", "rename", "replace", "rmdir", "unlink")


@contextmanager
def intercept_file_calls(callback):
    """Call `callback(name, arguments, call_sites)` before each call that changes a file."""
    is_nested = False

    def wrap_call(name, function):
        def call_function(*arguments, **keywords):
            nonlocal is_nested
            if not is_nested:
                is_nested = True
                try:
                    callback(name, arguments, list_call_sites())
                finally:
                    is_nested = False
            return function(*arguments, **keywords)

        return call_function

    with pytest.MonkeyPatch.context() as patch:
        for name in FILE_CALLS:
            patch.setattr(os, name, wrap_call(name, getattr(os, name)))
        yield


def list_call_sites():
    frame, sites = sys._getframe(), []
    while frame := frame.f_back:
        if frame.f_globals["__name__"].startswith("tilemesh.runtime.") and "_move" not in str(
            frame
        ):
            sites.append((frame.f_code.co_name, frame.f_lineno))
    return tuple(sites)


def read_state(path):
    """Return what a node finds that starts from `path`, apart from the launch's time."""
    configs = {"tablet": load_config(path / "configs/tablet.json")[0]}
    configs |= {item.stem: load_config(item)[0] for item in path.glob("configs/*.json")}
    directory = RunDirectory(path)
    plan = directory.read_current_plan()
    sorties = [item.sortie for item in directory.read_plan().list_sorties()[1:]]
    assert [s.launch_s for s in sorties] == [s.at_s for s in directory.read_scenario().sorties]
    disk_names = sorted(item.parent.name for item in path.glob("nodes/*/node.sqlite"))
    return configs, len(sorties), plan.node_ids, directory.read_scenario().swarm, disk_names


def read_versions(path):
    with closing(RunDirectory(path).open_database("tablet")) as database:
        return {view.tile: view.version for view in TabletStore(database).read_views()}


class Case:
    """One command, which each trial runs on a fresh copy of a tablet's directory."""

    def __init__(self, root, original, options, adopts):
        self.original, self.trial = original, root / "trial"
        self.path, self.output = self.trial / "tablet", self.trial / "drones"
        self.options = "--output", self.output, *options
        if adopts:
            self.run_trial()
            self.options = "--from", self.output.rename(root / "source"), "--off-for", 1000
        self.old_state, self.old_versions = read_state(original), read_versions(original)
        self.run_trial()
        self.new_state = read_state(self.path)
        assert self.new_state[1] == self.old_state[1] + 1
        assert self.new_state[3] == self.old_state[3]

    def run_trial(self, callback=lambda *_: None):
        shutil.rmtree(self.trial, ignore_errors=True)
        shutil.copytree(self.original, self.path)
        with intercept_file_calls(callback):
            return run_sortie_command(self.path, *self.options)

    def check_directories(self, root):
        """Return whether the tablet has the new sortie."""
        state, has_output = read_state(root / "tablet"), (root / "drones/plan.json").exists()
        assert state in (self.old_state, self.new_state)
        if state == self.old_state:
            assert read_versions(root / "tablet") == self.old_versions
        elif self.options[0] == "--output":
            assert has_output
        if has_output:
            assert read_state(root / "drones")[:-1] == self.new_state[:-1]
        return state == self.new_state


@pytest.fixture(scope="module", params=["join", "adopt-join", "logs", "adopt-logs"])
def case(request, tmp_path_factory):
    """Drones join a sortie on the hardware API, or a released site of hosts gets new logs."""
    root = tmp_path_factory.mktemp("site")
    if request.param.endswith("join"):
        original, options = create_stopped_site(root).directory.path, ("--number", 1, "--drones", 2)
    else:
        path = Path(__file__).parents[1] / "compatibility/incident-fifth-release.tar.xz"
        with tarfile.open(path) as archive:
            archive.extractall(root, filter="data")
        original, options = root / "run", ("--number", 2, "--drones", 5, "--off-for", 1000)
        for name in "history", "flights":
            shutil.rmtree(original / name)
    return Case(root, original, options, request.param.startswith("adopt"))


def test_kill_before_any_file_call_leaves_one_sortie(case, tmp_path):
    results, earlier_listing = [], None

    def check_snapshot(*_):
        nonlocal earlier_listing
        listing = sorted(p for p in case.trial.rglob("*") if ".partial" not in str(p))
        if listing != earlier_listing:
            shutil.copytree(case.trial, tmp_path / "snapshot")
            results.append(case.check_directories(tmp_path / "snapshot"))
            shutil.rmtree(tmp_path / "snapshot")
        earlier_listing = listing

    case.run_trial(check_snapshot)
    assert results == sorted(results)
    assert set(results) == {False, True}


def test_files_are_synced_before_the_rename_that_commits_them(case):
    synced_inodes, committed_names = set(), []

    def check_call(name, arguments, _):
        if name == "fsync":
            synced_inodes.add(os.fstat(arguments[0]).st_ino)
        elif name == "rename" and ".sortie.partial" in str(source := Path(arguments[0])):
            assert {path.stat().st_ino for path in (source, *source.rglob("*"))} <= synced_inodes
            committed_names.append(source.name)

    case.run_trial(check_call)
    assert committed_names[-1] == ".sortie.partial"


@pytest.mark.parametrize("case", ["join", "adopt-join", "adopt-logs"], indirect=True)
@pytest.mark.parametrize("fault", ["full disk", "Ctrl-C"])
def test_failed_file_call_leaves_one_sortie_and_can_be_repeated(case, fault):
    """The fault hits once each statement of the command, and of the steps that it calls."""
    statements = {}
    case.run_trial(lambda name, _, sites: statements.setdefault(sites[-3:], sites))
    outcomes, handler = set(), signal.signal(signal.SIGINT, signal.default_int_handler)
    for statement in statements:
        has_failed = False

        def fail_call(name, arguments, sites, statement=statement):
            nonlocal has_failed
            if sites[-3:] == statement and not has_failed:
                has_failed = True
                if fault == "full disk":
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                signal.raise_signal(signal.SIGINT)

        output = ""
        with suppress(ScenarioError):
            output = case.run_trial(fail_call).output
        has_sortie = case.check_directories(case.trial)
        assert has_sortie == ("again" in output) or (has_sortie and fault == "full disk")
        assert has_sortie or not (case.output / "plan.json").exists()
        if not has_sortie:
            run_sortie_command(case.path, *case.options)
            assert case.check_directories(case.trial)
        outcomes.add(has_sortie)
    signal.signal(signal.SIGINT, handler)
    assert outcomes == {False, True}


@pytest.mark.parametrize("case", ["join"], indirect=True)
def test_command_that_was_killed_while_it_published_its_output_can_be_repeated(case, tmp_path):
    def copy_directories(name, arguments, _):
        if name == "rename" and Path(arguments[0]).name == "plan.json":
            shutil.copytree(case.trial, tmp_path / "snapshot")

    case.run_trial(copy_directories)
    shutil.rmtree(case.trial)
    (tmp_path / "snapshot").rename(case.trial)
    assert not case.check_directories(case.trial)
    run_sortie_command(case.path, *case.options)
    assert case.check_directories(case.trial)


@pytest.mark.parametrize("case", ["join"], indirect=True)
def test_repeated_command_names_the_step_that_remains(case):
    case.run_trial()
    with pytest.raises(ScenarioError, match="already has sortie 1, so start its nodes"):
        run_sortie_command(case.path, *case.options)
    shutil.rmtree(case.path)
    shutil.copytree(case.original, case.path)
    with pytest.raises(ScenarioError, match="adopt it with --from"):
        run_sortie_command(case.path, *case.options)
    run_sortie_command(case.path, "--from", case.output)
    assert case.check_directories(case.trial)
