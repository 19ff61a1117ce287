"""Makes timestamps ascend across the moments at which their clock was set back."""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

import numpy as np

from tilemesh.world.arrays import FloatArray

_MIN_STEP_S: Final = 0.1
_MAX_CONTINUOUS_INTERVAL_S: Final = 1.1


class Stream(NamedTuple):
    """The messages of one publisher, in storage order."""

    times_s: FloatArray
    ordinals: FloatArray | None = None
    """Each message's position among those of all streams, if they share a file."""


class _Step(NamedTuple):
    start_s: float
    end_s: float
    """The clock went from `end_s` back to `start_s`."""
    shift_s: float
    ordinal: float
    first_indices: dict[int, int]
    """By stream index: the first message after the step."""


def remove_clock_steps(streams: Sequence[Stream]) -> list[str]:
    """Add each step's size to all later `times_s` on that clock, in place. Return the notes."""
    steps: list[_Step] = []
    for stream_index in sorted(range(len(streams)), key=lambda i: -len(streams[i].times_s)):
        times_s, ordinals = streams[stream_index]
        for index, interval_s in _find_steps(times_s):
            start_s, end_s = times_s[index], times_s[index - 1]
            for step in steps:
                is_same = start_s < step.end_s and step.start_s < end_s
                if is_same and stream_index not in step.first_indices:
                    step.first_indices[stream_index] = index
                    break
            else:
                ordinal = np.inf if ordinals is None else ordinals[index]
                shift_s = end_s - start_s + interval_s
                steps.append(_Step(start_s, end_s, shift_s, ordinal, {stream_index: index}))
    steps = [step for step in steps if not _is_retransmission(step, streams)]
    for stream_index, (times_s, ordinals) in enumerate(streams):
        intervals_s = np.diff(times_s, prepend=-np.inf, append=np.inf)
        for step in steps:
            if stream_index in step.first_indices:
                times_s[step.first_indices[stream_index] :] += step.shift_s
            elif ordinals is not None:  # A stream that continues evenly has another clock.
                index = int(np.searchsorted(ordinals, step.ordinal))
                if not 0 <= intervals_s[index] < _MAX_CONTINUOUS_INTERVAL_S:
                    times_s[index:] += step.shift_s
    return [f"the clock was set back by {s.shift_s:.1f} s at {s.end_s:.3f} s" for s in steps]


def _is_retransmission(step: _Step, streams: Sequence[Stream]) -> bool:
    (stream_index, index), *others = step.first_indices.items()
    return not others and step.start_s in streams[stream_index].times_s[:index]


def _find_steps(times_s: FloatArray) -> Iterator[tuple[int, float]]:
    """Yield the index after each step, and the usual interval.

    A step covers a span of time twice at the usual rate. Late and stray messages do not.
    """
    intervals_s = np.diff(times_s)
    if len(times_s) < 4 or (interval_s := float(np.median(intervals_s))) <= 0:
        return
    for index in np.flatnonzero(intervals_s < -_MIN_STEP_S) + 1:
        start_s, end_s = times_s[index], times_s[index - 1]
        count = max(2, int(min(len(times_s), (end_s - start_s) / interval_s / 2)))
        before_s, after_s = times_s[max(0, index - count) : index], times_s[index : index + count]
        if min(len(before_s), len(after_s)) >= 2 and (
            before_s.min() >= start_s and after_s.max() <= end_s
        ):
            earlier_s = times_s[:index]
            if ((earlier_s > start_s) & (earlier_s < times_s[index:].max())).any():
                yield int(index), interval_s
