"""Scores a mission while it flies, in a process of its own at low priority.

The caller starts no thread for this, so it can fork nodes afterwards.
"""

import multiprocessing
import os
import shlex
from contextlib import suppress
from multiprocessing.connection import Connection
from types import TracebackType
from typing import Final, Self

from tilemesh.evaluation.parallel import bind_to_parent, count_usable_cores, limit_workers
from tilemesh.evaluation.run_evaluation import finish_evaluation
from tilemesh.evaluation.scoring.ground_truth import create_run_truth
from tilemesh.evaluation.scoring.scores import ScoreSample
from tilemesh.evaluation.scoring.tablet_scorer import TabletScorer
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import World

_CONNECTION_ERRORS: Final = (EOFError, ConnectionError)
_NICENESS: Final = 10
_CORES_PER_LIVE_WORKER: Final = 4
"""Workers are forked only for a large batch, so they run only while the scorer lags."""


class ScoringError(RuntimeError):
    """The scoring process ended unexpectedly."""


class ScoringProcess:
    """A context manager. The process builds the ground truth while the mission starts."""

    def __init__(self, world: World, directory: RunDirectory) -> None:
        self._world = world
        self._directory = directory
        self._is_waiting = False
        self.samples: list[ScoreSample] = []

    def __enter__(self) -> Self:
        count_usable_cores()  # Raises for a bad setting here, where the caller can handle it.
        self._connection, child_connection = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("fork").Process(
            target=self._serve_requests, args=(child_connection,), name="tilemesh-scorer"
        )
        self._process.start()
        child_connection.close()
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: object, traceback: TracebackType | None
    ) -> None:
        self._kill_process()

    def refresh_samples(self, *, wait: bool) -> None:
        """Update `samples`; with `wait`, up to what the tablet has committed by now.

        A scoring failure does not end the mission; `finish_evaluation` raises it.
        """
        with suppress(*_CONNECTION_ERRORS):
            if self._is_waiting and (wait or self._connection.poll()):
                self._receive_samples()
            if not self._is_waiting:
                self._connection.send(len(self.samples))
                self._is_waiting = True
            if wait:
                self._receive_samples()

    def _receive_samples(self) -> None:
        start, samples = self._connection.recv()
        self.samples[start:] = samples
        self._is_waiting = False

    def finish_evaluation(self) -> None:
        """Evaluate the finished run, and write its result files."""
        try:
            if self._is_waiting:
                self._connection.recv()
            self._connection.send(None)
            self._connection.recv()
        except _CONNECTION_ERRORS as error:
            command = f"tilemesh report {shlex.quote(str(self._directory.path))}"
            raise ScoringError(
                f"{self._describe_exit()}; the run is complete, and `{command}` scores it"
            ) from error

    def _describe_exit(self) -> str:
        self._process.join()
        return f"the scoring process ended with exit code {self._process.exitcode}"

    def _kill_process(self) -> None:
        self._process.kill()
        self._process.join()
        self._connection.close()

    def _serve_requests(self, connection: Connection) -> None:
        bind_to_parent()
        self._connection.close()
        os.nice(_NICENESS)
        tablet = TabletScorer(create_run_truth(self._world, self._directory), self._directory)
        with limit_workers(max(1, count_usable_cores() // _CORES_PER_LIVE_WORKER)):
            while (held_count := connection.recv()) is not None:
                scorer = tablet.scorer
                tablet.follow_run()
                start = held_count if tablet.scorer is scorer else 0
                connection.send((start, tablet.scorer.samples[start:]))
        finish_evaluation(tablet, self._directory)
        connection.send(None)
