"""Flies the runs of a sweep, each in its own process, and resumes after an interruption.

A run flies under `partial/` and is renamed into `runs/` once it is scored. So a directory in
`runs/` is always complete and is never touched again, and only `partial/` is ever deleted.
"""

import fcntl
import multiprocessing
import os
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from multiprocessing.connection import wait
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from tilemesh.evaluation.parallel import bind_to_parent, count_usable_cores, limit_workers
from tilemesh.evaluation.progress import Progress
from tilemesh.evaluation.reports.report import Report
from tilemesh.evaluation.run_evaluation import read_report
from tilemesh.evaluation.sweeps.finished_runs import (
    check_buildings,
    compute_release_digest,
    match_finished_runs,
)
from tilemesh.evaluation.sweeps.plan import SweepRun
from tilemesh.runtime.json_files import read_versioned_json, write_json
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

_FORMAT_VERSION: Final = 2
_POLL_INTERVAL_S: Final = 0.5
_CONTEXT: Final = multiprocessing.get_context("fork")
_MAX_ERROR_LENGTH: Final = 4000
"""The message must fit into the pipe, which is read only after the process has ended."""

_ProgressCallback = Callable[[Progress], None]


class SweepOptions(msgspec.Struct, frozen=True):
    """All runs in one directory share these."""

    mode: str
    stop_when_usable: bool


class _SweepFile(SweepOptions, frozen=True):
    """`sweep.json`."""

    release_digest: str | None = None
    """Format version 1 has none."""
    swept_keys: tuple[str, ...] = ()
    """The scenario keys that any invocation has set. Runs may differ only in these and the seed."""
    format_version: int = _FORMAT_VERSION


class SweepResult(NamedTuple):
    run: SweepRun
    report: Report | None
    error: str
    """Why there is no report."""


class _Job:
    """One run in a child process."""

    def __init__(self, run: SweepRun, run_scenario: Callable[[_ProgressCallback], None]) -> None:
        self.run = run
        self._time_s = _CONTEXT.RawValue("d", 0.0)
        self._errors, sender = _CONTEXT.Pipe(duplex=False)

        def run_in_child() -> None:
            bind_to_parent()
            try:
                run_scenario(lambda progress: setattr(self._time_s, "value", progress.t))
            except ScenarioError as error:
                sender.send(str(error)[:_MAX_ERROR_LENGTH])

        self.process = _CONTEXT.Process(target=run_in_child)
        self.process.start()
        self._sender = sender  # It stays open, so that `poll` is true only for a message.

    def get_progress(self) -> float:
        scenario = self.run.scenario
        return float(self._time_s.value / (scenario.duration_s + scenario.drain_s + 1))

    def read_error(self) -> str:
        """Return why the finished process has no result, or an empty string."""
        if self._errors.poll():
            return str(self._errors.recv())
        exit_code = self.process.exitcode
        return f"the process ended with exit code {exit_code}" if exit_code else ""


class Sweep:
    def __init__(
        self,
        runs: Sequence[SweepRun],
        directory: Path,
        options: SweepOptions,
        run_mission: Callable[..., object],
    ) -> None:
        """Raise `ScenarioError` if `directory` holds anything but runs of the same sweep."""
        self._directory = directory
        self._options = options
        self._run_mission = run_mission
        self._errors: dict[str, str] = {}
        try:
            directory.mkdir(parents=True, exist_ok=True)
            with self._lock_directory():
                self._claim_directory(runs)
        except OSError as error:
            raise ScenarioError(f"cannot create {directory}: {error}") from error

    def count_finished(self) -> int:
        return len(self._finished)

    def run_missions(self, job_count: int) -> Iterator[tuple[float, str]]:
        """Yield the progress in runs, with a message whenever one ends."""
        with self._lock_directory():
            shutil.rmtree(self._directory / "partial", ignore_errors=True)
            count = self.count_finished()
            yield count, f"Resuming after {count} finished runs" if count else ""
            jobs: list[_Job] = []
            try:
                with limit_workers(max(1, count_usable_cores() // job_count)):
                    yield from self._schedule_jobs(jobs, job_count)
            finally:
                for job in jobs:
                    job.process.kill()
                    job.process.join()
            if self.count_finished() > count:  # An input may have changed between two runs.
                check_buildings(filter(Path.exists, map(self._get_path, self._runs)))

    def list_results(self) -> list[SweepResult]:
        return [self._read_result(run) for run in self._runs]

    @contextmanager
    def _lock_directory(self) -> Iterator[None]:
        descriptor = os.open(self._directory, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError as error:
                raise ScenarioError(f"another sweep is running in {self._directory}") from error
            yield
        finally:
            os.close(descriptor)

    def _claim_directory(self, runs: Sequence[SweepRun]) -> None:
        stored, paths = self._read_sweep_file(), sorted(self._directory.glob("runs/*/"))
        swept_keys = sorted({*stored.swept_keys, *(key for run in runs for key in run.values)})
        self._runs = match_finished_runs(runs, paths, swept_keys)
        self._finished = {run.name for run in self._runs if self._get_path(run).exists()}
        check_buildings(path for path in paths if path.name in self._finished)
        if all(run.name in self._finished for run in self._runs):
            return
        release_digest = compute_release_digest()
        if paths and stored.release_digest != release_digest:
            raise ScenarioError(
                f"{self._directory} holds runs of another release or model, which new runs must "
                "not be compared with; choose another --output"
            )
        document = _SweepFile(
            stored.mode, stored.stop_when_usable, release_digest, tuple(swept_keys)
        )
        write_json(self._directory / "sweep.json", document)

    def _read_sweep_file(self) -> _SweepFile:
        path, options = self._directory / "sweep.json", self._options
        if not path.exists():
            if any(self._directory.iterdir()):
                raise ScenarioError(f"{self._directory} is not empty and holds no sweep")
            return _SweepFile(options.mode, options.stop_when_usable)
        stored = read_versioned_json(path, _SweepFile, _FORMAT_VERSION)
        if SweepOptions(stored.mode, stored.stop_when_usable) != options:
            raise ScenarioError(
                f"{self._directory} holds a sweep with mode = {stored.mode} and "
                f"stop_when_usable = {stored.stop_when_usable}; choose another --output"
            )
        return stored

    def _get_path(self, run: SweepRun) -> Path:
        return self._directory / "runs" / run.name

    def _schedule_jobs(self, jobs: list[_Job], job_count: int) -> Iterator[tuple[float, str]]:
        pending = [run for run in reversed(self._runs) if run.name not in self._finished]
        while pending or jobs:
            while pending and len(jobs) < job_count:
                jobs.append(self._start_job(pending.pop()))
            wait([job.process.sentinel for job in jobs], _POLL_INTERVAL_S)
            message = ""
            if ended := next((job for job in jobs if not job.process.is_alive()), None):
                jobs.remove(ended)
                self._finished.add(ended.run.name)
                if error := ended.read_error():
                    self._errors[ended.run.name] = error
                message = f"{ended.run.name}: {_describe_result(self._read_result(ended.run))}"
            yield len(self._finished) + sum(job.get_progress() for job in jobs), message

    def _start_job(self, run: SweepRun) -> _Job:
        def run_scenario(on_progress: _ProgressCallback) -> None:
            partial_path = self._directory / "partial" / run.name
            self._run_mission(
                run.scenario,
                partial_path,
                mode=self._options.mode,
                stop_when_usable=self._options.stop_when_usable,
                on_progress=on_progress,
            )
            self._get_path(run).parent.mkdir(exist_ok=True)
            partial_path.rename(self._get_path(run))

        return _Job(run, run_scenario)

    def _read_result(self, run: SweepRun) -> SweepResult:
        if run.name in self._errors:
            return SweepResult(run, None, self._errors[run.name])
        return SweepResult(run, read_report(RunDirectory(self._get_path(run))), "")


def _describe_result(result: SweepResult) -> str:
    report = result.report
    if report is None:
        return f"failed: {result.error}"
    usable_s = report.time_to_usable_s
    problems = (*report.violations, *report.invalid_reasons, *report.no_loss_failures)
    outcome = "never usable" if usable_s is None else f"usable at {usable_s:.0f} s"
    return f"{outcome}; {problems[0]}" if problems else outcome
