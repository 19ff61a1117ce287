"""Reads the messages of a bag's files in order, and selects its topics."""

from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from rosbags.typesys import Stores, get_types_from_msg, get_typestore
from rosbags.typesys.store import Typestore

from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.recording.ros.storage import Record, StorageFile


class _Part(NamedTuple):
    file: StorageFile
    start_ns: int
    end_ns: int
    first_records: dict[str, Record]
    """By topic."""


class Bag:
    """One bag, which may be split into several files."""

    def __init__(self, path: Path, files: Sequence[Path], warnings: list[str]) -> None:
        self.path = path
        self._message_counts: Counter[str] = Counter()
        parts = [self._scan_file(file, warnings) for file in files]
        self._parts = sorted(filter(None, parts), key=lambda part: part.start_ns)
        if not self._parts:
            raise ScenarioError(
                " ".join([f"building.path: cannot read the bag {path}: no messages.", *warnings])
            )
        self._topics = {
            topic: part.first_records[topic]
            for topic in sorted(self._message_counts)
            for part in reversed(self._parts)
            if topic in part.first_records
        }

    def check_parts_are_consecutive(self, topic: str) -> None:
        """Refuse simultaneous recordings of `topic`, whose frames and poses would interleave."""
        spans = [(start, end) for _, start, end, topics in self._parts if topic in topics]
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
            for name, (channel, _, _) in self._topics.items()
            if channel.type_name.rpartition("/")[2] in type_names
            and channel.encoding in ("ros1", "cdr")
            and channel.type_name in _get_typestore(channel.encoding).types
        ]

    def count_messages(self, topics: Collection[str]) -> int:
        return sum(self._message_counts[topic] for topic in topics)

    def read_first_messages(self, *type_names: str) -> dict[str, Any]:
        topics = self.list_topics(*type_names)
        return {topic: self._deserialize_record(self._topics[topic]) for topic in topics}

    def read_messages(self, topics: Collection[str]) -> Iterator[tuple[str, float, Any]]:
        """Yield each message with its topic and its log time in seconds."""
        for part in self._parts:
            if not part.first_records.keys().isdisjoint(topics):
                for record in part.file.read_records():
                    if (topic := record.channel.topic) in topics:
                        yield topic, record.log_time_ns / 1e9, self._deserialize_record(record)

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

    def _scan_file(self, path: Path, warnings: list[str]) -> _Part | None:
        """Return None for a file without messages."""
        first_records: dict[str, Record] = {}
        start_ns, end_ns, message_count = 2**64, 0, 0
        try:
            file = StorageFile(path)
            for record in file.read_records():
                if (topic := record.channel.topic) not in first_records:
                    first_records[topic] = record._replace(data=bytes(record.data))
                self._message_counts[topic] += 1
                message_count += 1
                start_ns = min(start_ns, record.log_time_ns)
                end_ns = max(end_ns, record.log_time_ns)
        except OSError as error:
            raise ScenarioError(f"building.path: cannot read the bag {path}: {error}") from error
        if file.damage:
            warnings.append(
                f"{path.name} is cut short or damaged ({file.damage}). Its {message_count:,} "
                f"intact messages are used, which span {max(0, end_ns - start_ns) / 1e9:.1f} s."
            )
        return _Part(file, start_ns, end_ns, first_records) if message_count else None

    def _deserialize_record(self, record: Record) -> Any:
        topic, type_name, encoding = record.channel
        try:
            store = _get_typestore(encoding)
            deserialize = store.deserialize_ros1 if encoding == "ros1" else store.deserialize_cdr
            return deserialize(record.get_payload(), type_name)
        except Exception as error:  # The generated deserializers have no common error type.
            raise ScenarioError(
                f"building.path: cannot read the bag {self.path}: the message on {topic} at "
                f"{record.log_time_ns / 1e9:.3f} s is no valid {type_name}: {error}"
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


@cache
def _get_typestore(encoding: str) -> Typestore:
    """Only standard types are read, whose layout is the same in every ROS distribution."""
    if encoding == "cdr":
        return get_typestore(Stores.ROS2_HUMBLE)
    store = get_typestore(Stores.ROS1_NOETIC)
    for name in "tf/msg/tfMessage", "tf2_msgs/msg/TFMessage":
        store.register(get_types_from_msg("geometry_msgs/TransformStamped[] transforms", name))
    return store
