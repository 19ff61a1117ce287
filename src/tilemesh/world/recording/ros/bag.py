"""Opens bags through `rosbags`, and selects their topics."""

from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

from rosbags.highlevel import AnyReader
from rosbags.typesys import Stores, get_typestore

from tilemesh.scenario.errors import ScenarioError


class Bag:
    """One bag, which may be split into several files."""

    def __init__(self, path: Path, parts: Sequence[Path]) -> None:
        self.path = path
        self._parts = parts
        with self._open_reader() as reader:
            self._topics = {name: info for name, info in reader.topics.items() if info.msgcount}
            self._spans = [
                (part.start_time, part.end_time, {*part.topics}) for part in reader.readers
            ]

    def check_parts_are_consecutive(self, topic: str) -> None:
        """Refuse simultaneous recordings of `topic`, whose frames and poses would interleave."""
        spans = sorted((start, end) for start, end, topics in self._spans if topic in topics)
        if any(
            next_start < (start + end) // 2 for (start, end), (next_start, _) in pairwise(spans)
        ):
            raise ScenarioError(
                f"{self.path} holds simultaneous recordings of {topic}, not the parts of one bag; "
                "set building.path to a list of the files"
            )

    def list_topics(self, *type_names: str) -> list[str]:
        """Return the topics that have messages of one of `type_names`, such as `Image`."""
        return [
            name
            for name, info in self._topics.items()
            if str(info.msgtype).rpartition("/")[2] in type_names
        ]

    def count_messages(self, topics: Collection[str]) -> int:
        return sum(self._topics[topic].msgcount for topic in topics)

    def read_first_messages(self, *type_names: str) -> dict[str, Any]:
        with self._open_reader() as reader:
            return {
                topic: next(_deserialize_messages(reader, [topic]))[2]
                for topic in self.list_topics(*type_names)
            }

    def read_messages(self, topics: Collection[str]) -> Iterator[tuple[str, float, Any]]:
        """Yield each message with its topic and its log time in seconds."""
        with self._open_reader() as reader:
            yield from _deserialize_messages(reader, topics)

    def select_topic(
        self, candidates: Collection[str], key: str, requested: str | None, sibling: str = ""
    ) -> str:
        """Return `requested`, or the candidate that shares most of the namespace of `sibling`."""

        def count_shared_names(topic: str) -> int:
            return len({*Path("/", topic).parents} & {*Path("/", sibling).parents})

        if requested:
            matches = [topic for topic in candidates if is_same_name(topic, requested)]
        else:
            max_count = max(map(count_shared_names, candidates), default=0)
            matches = [topic for topic in candidates if count_shared_names(topic) == max_count]
        if len(matches) == 1:
            return matches[0]
        if not candidates:
            raise ScenarioError(
                f"{self.path} has no topic that suits building.{key}; "
                f"its topics are: {', '.join(self._topics) or 'none'}"
            )
        problem = f"has no suitable topic {requested}" if requested else "has several candidates"
        raise ScenarioError(
            f"{self.path} {problem}; set building.{key} to one of: {', '.join(candidates)}"
        )

    @contextmanager
    def _open_reader(self) -> Iterator[AnyReader]:
        try:
            # Before ROS 2 Iron, SQLite bags store no message definitions.
            typestore = get_typestore(Stores.ROS2_HUMBLE)
            with AnyReader(self._parts, default_typestore=typestore) as reader:
                yield reader
        except Exception as error:  # Each storage and compression library has its own error types.
            raise ScenarioError(
                f"building.path: cannot read the bag {self.path}: {error} If its recorder was "
                "interrupted, run `rosbag reindex`, `ros2 bag reindex` or `mcap recover`."
            ) from error


def is_same_name(first: str, second: str) -> bool:
    return first.strip("/") == second.strip("/")


def get_stamp(message: Any, log_time_s: float) -> float:
    """Return the time in the header, or `log_time_s` if the publisher left it at zero.

    Simulated time does start at zero.
    """
    stamp = message.header.stamp
    return float(stamp.sec + stamp.nanosec / 1e9) or (log_time_s if log_time_s > 1 else 0.0)


def get_frame_id(message: Any) -> str:
    return str(message.header.frame_id).strip("/")


def _deserialize_messages(
    reader: AnyReader, topics: Collection[str]
) -> Iterator[tuple[str, float, Any]]:
    connections = [connection for connection in reader.connections if connection.topic in topics]
    for connection, log_time_ns, data in reader.messages(connections):
        yield connection.topic, log_time_ns / 1e9, reader.deserialize(data, connection.msgtype)
