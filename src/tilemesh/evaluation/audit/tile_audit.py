"""Checks everything that clients and replicas recorded about one tile against the five promises."""

from collections import Counter
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from functools import cached_property
from typing import Final

from tilemesh.evaluation.audit.replay import TileReplay, TileReplays, format_digest
from tilemesh.evaluation.audit.replica_logs import CheckpointState
from tilemesh.evaluation.history import AckEvent, HistoryEvent, ReadEvent, RefuseEvent, SubmitEvent
from tilemesh.model.field.tile_state import TileState
from tilemesh.protocol.messages import Restored, RestoredView, Status, Submit
from tilemesh.protocol.versions import get_epoch, remove_epoch

Violation = tuple[int, str]
"""The number of the promise, and what broke it."""

_REFUSAL_REASONS: Final = {
    status.name.lower() for status in (Status.STALE_BASE, Status.WRONG_MODEL, Status.MALFORMED)
}


class TileAudit:
    def __init__(
        self,
        replays: TileReplays,
        superseded_replays: Sequence[TileReplay],
        empty_replay: TileReplay,
        events: Sequence[HistoryEvent],
        max_base_age: int,
        list_lost_disks: Callable[[float], set[str]],
        boot_periods_s: Mapping[tuple[str, int], tuple[float, float]],
        earlier_events: Sequence[HistoryEvent] = (),
        lost_replays: Sequence[TileReplay] = (),
    ) -> None:
        """`list_lost_disks(t)` names the shard's members that lost their disk after time `t`.

        `boot_periods_s` has the first and last time of each node's boots. `earlier_events` are of
        the sorties before this one, from which it may restore deltas and views. `lost_replays` are
        of logs that no disk has any more, so they verify only what was read.
        """
        self._lost_replays = lost_replays
        self._boot_periods_s = boot_periods_s
        self._replays = replays
        self._superseded_replays = superseded_replays
        self._events, self._all_events = events, [*earlier_events, *events]
        self._max_base_age = max_base_age
        self._list_lost_disks = list_lost_disks
        self._submits = {
            e.delta: e for e in reversed(self._all_events) if isinstance(e, SubmitEvent)
        }
        self._acks = [event for event in events if isinstance(event, AckEvent)]
        self._refusals = {e.delta: e for e in self._all_events if isinstance(e, RefuseEvent)}
        self._committed = max(map(replays.list_applied, replays.logs), key=len, default=[])
        self._replay, self._version = self._select_replay(empty_replay)

    def find_violations(self, later_ids: Container[str] = ()) -> Iterator[Violation]:
        """`later_ids` are the deltas that later sorties have applied, which `lineage` checks."""
        yield from ((2, mismatch) for mismatch in self._replays.find_mismatches())
        yield from self._check_agreement()
        yield from self._check_applied()
        for ack in self._acks:
            is_superseded = ack.delta not in self._holders and self._is_in_superseded_log(ack)
            is_restored_later = is_superseded and ack.delta in later_ids
            yield from () if is_restored_later else self._check_copies(ack)
            yield from self._check_ack(ack, is_restored_later)
        for refusal in {e.delta: e for e in self._events if isinstance(e, RefuseEvent)}.values():
            yield from self._check_refusal(refusal)
        yield from self._check_replaced_evidence()
        yield from self.check_order(self._events)
        yield from self._check_contents()

    def list_applied_deltas(self) -> list[str]:
        return _list_delta_ids(self._replay.applied[: self._version])

    def list_deltas_of_state(self, version: int, state: TileState) -> list[str] | None:
        """Return the deltas that these logs applied up to `version`; None unless it is `state`."""
        count, data = remove_epoch(version), state.to_bytes()
        matches = (r for r in self._list_replays(version) if r.states[count].matches(data))
        return next((_list_delta_ids(replay.applied[:count]) for replay in matches), None)

    def list_kept_deltas(self) -> set[str]:
        """Return the acknowledged deltas that are in a log."""
        return {ack.delta for ack in self._acks} & (self._holders.keys() | self._superseded_ids)

    def count_lost_deltas(self) -> int:
        """Return how many acknowledged deltas are in no log, not even a superseded one."""
        return len({ack.delta for ack in self._acks} - self.list_kept_deltas())

    def count_parameter_bytes(self) -> int:
        return self._replay.states[self._version].count_parameter_bytes()

    def _select_replay(self, empty_replay: TileReplay) -> tuple[TileReplay, int]:
        """Return the replay that clients' records are compared with, and its last version.

        It includes the tail of the most recent log, since a replica can crash after it stores an
        entry and before it stores that the entry is committed.
        """
        replays, logs = self._replays, self._replays.logs
        for name in sorted(logs, key=lambda name: logs[name].log_end, reverse=True):
            replay = replays.replays[name]
            version = replay.prefix_versions[len(logs[name].submits)]
            if replay.applied[:version][: len(self._committed)] == self._committed:
                return replay, version
        return empty_replay, 0

    def _list_replays(self, version: int) -> list[TileReplay]:
        """Return the replays that produce `version`. A recovery may have superseded their logs."""
        count = remove_epoch(version)
        is_current = count == 0 or (count <= self._version and self._replay.has_version(version))
        superseded = [replay for replay in self._superseded_replays if replay.has_version(version)]
        return [self._replay] * is_current + superseded

    def _list_read_replays(self, version: int) -> list[TileReplay]:
        lost_replays = (replay for replay in self._lost_replays if replay.has_version(version))
        return self._list_replays(version) or list(lost_replays)

    def _check_contents(self) -> Iterator[Violation]:
        unverified_count = 0
        for event in self._events:
            if isinstance(event, ReadEvent) and event.status == "ok":
                version, violations = event.version, list(self._check_read(event))
            elif isinstance(event, SubmitEvent):
                version, violations = event.base_version, list(self._check_base(event))
            else:
                continue
            if self._may_follow_gap(version):
                unverified_count += bool(violations)
            else:
                yield from violations
        if unverified_count:
            yield (
                2,
                f"{unverified_count} reads and bases of tile {self._replays.tile} cannot be "
                "verified, since a corrupt log entry before their versions had no other copy",
            )

    def _may_follow_gap(self, version: int) -> bool:
        """A replica restores a view of its stored tile only if its log lacks one of the deltas."""
        return any(
            version <= view_version and 0 < remove_epoch(version) <= remove_epoch(view_version)
            for view_version in self._gap_view_versions
        )

    @cached_property
    def _gap_view_versions(self) -> set[int]:
        return {
            submit.base_version
            for replay in (self._replay, *self._superseded_replays)
            for submit in replay.submits
            if isinstance(submit, RestoredView) and submit.is_from_replica
        }

    def _check_agreement(self) -> Iterator[Violation]:
        for name in self._replays.logs:
            pairs = zip(self._replays.list_applied(name), self._committed, strict=False)
            version = next((v for v, (own, other) in enumerate(pairs, 1) if own != other), None)
            if version is not None:
                tile = self._replays.tile
                yield 2, f"{name} and another replica disagree on tile {tile}, version {version}"

    def _check_applied(self) -> Iterator[Violation]:
        for submit in self._committed:
            delta, tile = str(submit.delta_id), submit.tile
            submission = self._submits.get(delta)
            if isinstance(submit, CheckpointState):
                continue  # See `lineage`.
            if isinstance(submit, RestoredView):
                yield from self._check_view(submit)
            elif submission is None:
                yield 5, f"delta {delta} of tile {tile} was applied, but no client submitted it"
            elif (submission.base_version, submission.sample_count) != (
                submit.base_version,
                submit.sample_count,
            ):
                yield 2, f"{_describe_delta(submission)} differs between the log and its submission"
            if delta in self._refusals:
                yield 4, f"delta {delta} of tile {tile} was refused, but also applied"

    def _check_view(self, view: RestoredView) -> Iterator[Violation]:
        """A replica may store a version that was neither read nor acknowledged, and whose entries
        are corrupt. Each version up to it still needs a submitted delta or another view.
        """
        version = view.base_version
        description = f"tile {view.tile} has merged version {version}"
        if version in self._read_versions:
            return
        if not view.is_from_replica:
            yield 5, f"{description}, which nobody read"
        elif all(ack.version != version for ack in self._acks):
            other_view_ids = {
                submit.delta_id
                for replay in (self._replay, *self._superseded_replays)
                for submit in replay.applied
                if isinstance(submit, RestoredView) and submit.base_version < version
            }
            if remove_epoch(version) > len(self._submits) + len(other_view_ids):
                yield 5, f"{description}, which the submitted deltas cannot produce"

    def _check_copies(self, ack: AckEvent) -> Iterator[Violation]:
        holders = self._holders.get(ack.delta, set())
        replicas = {name for name in holders if not self._replays.logs[name].is_on_tablet}
        submit = self._submits.get(ack.delta)
        if not holders and ack.delta in self._superseded_ids:
            yield 1, f"{_describe_delta(ack)} was acknowledged, but is only in a superseded log"
        elif not holders:
            yield 1, f"{_describe_delta(ack)} was acknowledged, but is on no replica"
        elif len(replicas) < 2 and self._list_lost_disks((submit or ack).t) <= replicas:
            names = " and ".join(sorted(holders))
            yield 1, f"{_describe_delta(ack)} was acknowledged, but is only on {names}"

    @cached_property
    def _superseded_ids(self) -> set[str]:
        return {str(s.delta_id) for replay in self._superseded_replays for s in replay.applied}

    @cached_property
    def _holders(self) -> dict[str, set[str]]:
        holders: dict[str, set[str]] = {}
        for name, log in self._replays.logs.items():
            for submit in (s for s in log.submits if s.payload):  # A withdrawal is no copy.
                holders.setdefault(str(submit.delta_id), set()).add(name)
        return holders

    @cached_property
    def _applied_versions(self) -> dict[str, int]:
        applied = self._replay.applied[: self._version]
        return {str(submit.delta_id): version for version, submit in enumerate(applied, 1)}

    @cached_property
    def _read_versions(self) -> set[int]:
        return {
            e.version for e in self._all_events if isinstance(e, ReadEvent) and e.status == "ok"
        }

    @cached_property
    def _restored_ids(self) -> set[str]:
        """Their scouts may have had their acknowledgements from another epoch."""
        applied = self._replay.applied[: self._version]
        return {str(submit.delta_id) for submit in applied if isinstance(submit, Restored)}

    def _check_ack(self, ack: AckEvent, is_restored_later: bool = False) -> Iterator[Violation]:
        submit, version = self._submits.get(ack.delta), self._applied_versions.get(ack.delta)
        is_restored = ack.delta in self._restored_ids
        if submit is None:
            yield 2, f"{_describe_delta(ack)} was acknowledged, but never submitted"
        elif not is_restored or get_epoch(ack.version) == get_epoch(submit.base_version):
            age = remove_epoch(ack.version) - 1 - remove_epoch(submit.base_version)
            if age > self._max_base_age:
                yield 4, f"{_describe_delta(ack)} was acknowledged on a base {age} versions old"
        is_match = version == remove_epoch(ack.version) and self._list_replays(ack.version)
        is_superseded = get_epoch(ack.version) != max(self._replay.epoch_starts)
        # A recovery also commits an uncommitted entry that the other side has appended again.
        is_renumbered = is_restored or (version is not None and self._is_in_superseded_log(ack))
        if not (is_match or is_restored_later or (is_renumbered and is_superseded)):
            outcome = "does not apply it" if version is None else f"applies it as version {version}"
            yield (
                2,
                f"{_describe_delta(ack)} was acknowledged as version {ack.version}, "
                f"but the log {outcome}",
            )

    def _is_in_superseded_log(self, ack: AckEvent) -> bool:
        count = remove_epoch(ack.version)
        return count > 0 and any(
            replay.has_version(ack.version) and str(replay.applied[count - 1].delta_id) == ack.delta
            for replay in self._superseded_replays
        )

    def _check_refusal(self, refusal: RefuseEvent) -> Iterator[Violation]:
        submit, name = self._submits.get(refusal.delta), _describe_delta(refusal)
        if refusal.reason not in _REFUSAL_REASONS:
            yield 4, f"{name} was refused without a final reason: {refusal.reason!r}"
        if not (self._list_read_replays(refusal.version) or self._may_follow_gap(refusal.version)):
            yield 5, f"{name} was refused at version {refusal.version}, which no log produces"
        if submit is None:
            yield 2, f"{name} was refused, but never submitted"
        elif refusal.reason == "stale_base" and (
            (age := refusal.version - submit.base_version) <= self._max_base_age
        ):
            yield 4, f"{name} was refused as stale on a base only {age} versions old"

    def _check_replaced_evidence(self) -> Iterator[Violation]:
        """Evidence may move to a new delta only from a refused one, and only once."""
        counts = Counter(old for submit in self._submits.values() for old in submit.replaces)
        for old, count in counts.items():
            if old not in self._refusals or old in self._applied_versions:
                yield 2, f"the evidence of delta {old} was submitted again without a final refusal"
            if count > 1:
                yield 2, f"the evidence of delta {old} was submitted again in {count} deltas"

    def check_order(self, events: Sequence[HistoryEvent]) -> Iterator[Violation]:
        """A reader's versions never go back, also across restarts; a base was read before use."""
        reads: dict[str, list[ReadEvent]] = {}
        versions_read: set[tuple[str, int, int]] = set()
        for event in events:
            if isinstance(event, ReadEvent) and event.status == "ok":
                earlier = reads.setdefault(event.node, [])
                versions = (r.version for r in earlier if self._precedes_read(r, event))
                if (highest := max(versions, default=0)) > event.version:
                    yield (
                        3,
                        f"{event.node} read tile {event.tile} at version {event.version} "
                        f"after version {highest}",
                    )
                if not any(r.boot == event.boot and r.version >= event.version for r in earlier):
                    earlier.append(event)
                versions_read.add((event.node, event.boot, event.version))
            elif (
                isinstance(event, SubmitEvent)
                and event.base_version > 0
                and (event.node, event.boot, event.base_version) not in versions_read
            ):
                yield (
                    4,
                    f"{_describe_delta(event)} names base version {event.base_version}, "
                    f"which {event.node} had not read",
                )

    def _precedes_read(self, first: ReadEvent, second: ReadEvent) -> bool:
        """Two hosts that run one node at once, on both sides of a partition, are two readers."""
        if first.boot == second.boot:
            return True
        start_s, _ = self._boot_periods_s[second.node, second.boot]
        _, end_s = self._boot_periods_s[first.node, first.boot]
        return first.t <= start_s or end_s <= second.t

    def _check_base(self, submit: SubmitEvent) -> Iterator[Violation]:
        version, quality = submit.base_version, submit.base_quality
        if quality is None or not (replays := self._list_read_replays(version)):
            return
        views = (replay.get_view(remove_epoch(version), quality) for replay in replays)
        if submit.base_digest not in set(map(format_digest, views)):
            yield 4, f"{_describe_delta(submit)} was not fitted on its base, version {version}"

    def _check_read(self, read: ReadEvent) -> Iterator[Violation]:
        description = f"{read.node} read tile {read.tile} at version {read.version}"
        replays, count = self._list_read_replays(read.version), remove_epoch(read.version)
        matches = [r for r in replays if format_digest(r.states[count]) == read.digest]
        if read.digest is None or read.quality is None or read.view_digest is None:
            yield 3, f"{description} without a digest, quality or view_digest"
        elif not replays:
            yield 5, f"{description}, which no log produces"
        elif not matches:
            yield 5, f"{description} with digest {read.digest}, which the log does not produce"
        elif read.view_digest != format_digest(matches[0].get_view(count, read.quality)):
            yield 5, f"{description} and decoded content that the log does not produce"


def _list_delta_ids(submits: Sequence[Submit]) -> list[str]:
    return [str(s.delta_id) for s in submits if not isinstance(s, CheckpointState | RestoredView)]


def _describe_delta(event: SubmitEvent | AckEvent | RefuseEvent) -> str:
    return f"delta {event.delta} of tile {event.tile}"
