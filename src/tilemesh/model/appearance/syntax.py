"""The binary decisions that code a list of blocks, and their contexts.

First comes one header per block, and then the levels from coarse to fine, so that each feature is
coded knowing how busy its surroundings are. As in `codec.syntax`, one traversal encodes `source` or
decodes, and fills `blocks` in both cases.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.blocks import (
    CONFIDENCE_WEIGHTS,
    CONFIDENCES,
    MAX_CONFIDENCE,
    MAX_FEATURE,
    STEP_FACTORS,
    WEIGHT_COLUMNS,
)
from tilemesh.model.appearance.layout import (
    ADJACENT_ENTRIES,
    ADJACENT_SIDES,
    CHILDREN,
    ENTRY_COUNT,
    ENTRY_LEVELS,
    FEATURE_COUNT,
    LEVEL_COUNT,
    LEVEL_STARTS,
    LUMA_ROOT,
    NO_BLOCK,
    NODE_COUNT,
    SIDE_COUNT,
    find_adjacent_blocks,
)
from tilemesh.model.codec.range_coder import (
    code_bits,
    code_decision,
    finish_coding,
    select_contexts,
    start_coding,
)
from tilemesh.model.field.layout import CELL_COUNT, clamp, divide_rounded
from tilemesh.model.field.site_codes import COLOR_STEPS
from tilemesh.model.kernel import Codes, Record, Records, Shorts, as_int
from tilemesh.protocol.messages import Quality

_FULL_KIND: Final = int(Quality.FULL)
_ABSENT, _CHANGED, _UNCHANGED = range(3)
"""The headers of a full view. Any other kind's header is the block's confidence."""
_NO_HEADER: Final = MAX_CONFIDENCE + 1

_HEADER_CONTEXTS, _ROOT_CONTEXTS, _LEVEL_CONTEXTS, _ENTRY_CONTEXTS = 0, 8, 16, 22
_FEATURE_CONTEXTS: Final = 29
_HEADER_NODES, _LEVEL_NODES, _ENTRY_NODES, _ROOT_NODES, _FEATURE_NODES = 0, 32, 36, 40, 79
_UNARY_LIMIT: Final = 4
_MAX_EXPONENT: Final = 7
_SIGNED_NODE_COUNT: Final = 2 + _UNARY_LIMIT + _MAX_EXPONENT

_HISTORY_DTYPE: Final = np.dtype(
    [
        ("header", np.uint8),
        ("has_reference", np.uint8),
        ("needs_features", np.uint8),
        ("root_errors", np.int8, FEATURE_COUNT),
        ("level_activities", np.uint8, LEVEL_COUNT),
        ("activities", np.uint8, ENTRY_COUNT),  # The sum of the magnitudes that were coded.
    ]
)
_BUCKETS: Final = np.searchsorted([1, 2, 3, 5, 8, 14, 28], np.arange(256), side="right")
_PARENTS: Final = np.full(NODE_COUNT, LUMA_ROOT)
"""The entry that predicts another: the one above it, or for chroma that of luma."""
_PARENTS[CHILDREN[1:]], _PARENTS[LUMA_ROOT] = np.arange(1, ENTRY_COUNT)[:, None], 0


@compile_kernel
def _classify_magnitude(value: int) -> int:
    """Return 0 to 7."""
    return as_int(_BUCKETS[min(abs(value), 255)])


@compile_kernel
def _classify_signed(value: int) -> int:
    """Return 1 to 15."""
    return 8 + (_classify_magnitude(value) if value > 0 else -_classify_magnitude(value))


@compile_kernel
def _code_signed(coder: Record, network: Record, trace: Records, node: int, value: int) -> int:
    """Code zero, the sign, a unary magnitude and an exponential Golomb remainder."""
    if not code_decision(coder, network, trace, node, value != 0):
        return 0
    sign = -1 if code_decision(coder, network, trace, node + 1, value < 0) else 1
    magnitude, exponent = 1, 0
    for position in range(_UNARY_LIMIT + _MAX_EXPONENT):
        is_larger = abs(value) >= magnitude + (1 << exponent)
        if not code_decision(coder, network, trace, node + 2 + position, is_larger):
            break
        magnitude += 1 << exponent
        exponent += position >= _UNARY_LIMIT
    return sign * (magnitude + code_bits(coder, abs(value) - magnitude, exponent))


@compile_kernel
def _code_headers(
    coder: Record,
    network: Record,
    trace: Records,
    kind: int,
    source: Records,
    reference: Records,
    blocks: Records,
    adjacent: Shorts,
    history: Records,
) -> None:
    for index, block in enumerate(blocks):
        header, held = CONFIDENCES[source[index].weights[0]], reference[index]
        if kind == _FULL_KIND and header:
            header = _UNCHANGED if held.weights[0] else _CHANGED
            for entry in range(ENTRY_COUNT if held.weights[0] else 0):
                for feature in range(FEATURE_COUNT):
                    if source[index].features[entry, feature] != held.features[entry, feature]:
                        header = _CHANGED
        for position, side in enumerate((0, 1, 4, 5)):
            coder.contexts[position] = 10 * kind + history[adjacent[index, side]].header
        for side in range(2):
            other = adjacent[index, side]
            confidence = (
                _NO_HEADER if other == NO_BLOCK else CONFIDENCES[reference[other].weights[0]]
            )
            coder.contexts[4 + side] = 10 * kind + confidence
        coder.contexts[6] = 10 * kind + CONFIDENCES[held.weights[0]]
        coder.contexts[7] = 10 * kind + block.site // CELL_COUNT
        select_contexts(coder, network, as_int(_HEADER_CONTEXTS), as_int(8))
        limit = _CHANGED + (held.weights[0] > 0) if kind == _FULL_KIND else MAX_CONFIDENCE
        node, value = _HEADER_NODES + MAX_CONFIDENCE * kind, 0
        while value < limit and code_decision(coder, network, trace, node + value, header > value):
            value += 1
        history[index].header, history[index].needs_features = value, value > 0
        if kind == _FULL_KIND and value:
            blocks[index] = held
            history[index].has_reference = held.weights[0] > 0
            history[index].needs_features = value == _CHANGED
            value = MAX_CONFIDENCE
        for column in range(LEVEL_COUNT - 1):
            block.weights[column] = CONFIDENCE_WEIGHTS[value, column]


@compile_kernel
def _code_roots(
    coder: Record,
    network: Record,
    trace: Records,
    step: int,
    source: Records,
    blocks: Records,
    adjacent: Shorts,
    history: Records,
    site_colors: Codes,
    index: int,
) -> None:
    """Predict from the reference, else from two neighbours and the geometry's colour."""
    block, state = blocks[index], history[index]
    first, second, corner = adjacent[index, 0], adjacent[index, 1], adjacent[index, 4]
    has_first = 0 <= first < index and blocks[first].weights[0] > 0
    has_second = 0 <= second < index and blocks[second].weights[0] > 0
    previous = max(index - 1, 0)
    while previous > 0 and blocks[previous].weights[0] == 0:
        previous -= 1
    first = first if has_first else (second if has_second else previous)
    second = second if has_second else first
    corner = corner if 0 <= corner < index and blocks[corner].weights[0] > 0 else first
    mode = 6 if state.has_reference else has_first + has_second + 3 * (len(site_colors) > 0)
    error = activity = 0
    for feature in range(FEATURE_COUNT - 1, -1, -1):
        a, b = as_int(blocks[first].features[0, feature]), blocks[second].features[0, feature]
        prediction, hint = (a + b) // 2, a + b - blocks[corner].features[0, feature]
        site_color = prediction
        if state.has_reference:
            prediction = site_color = block.features[0, feature]
        elif len(site_colors):
            site_color = site_colors[index, feature] * COLOR_STEPS[_FULL_KIND]
            limit = COLOR_STEPS[_FULL_KIND] // 2 * (has_first or has_second)
            prediction = site_color + clamp(prediction - site_color, limit)
        code, offset = divide_rounded(prediction, step), 16 * feature
        coder.contexts[0] = offset + mode
        coder.contexts[1] = offset + step
        coder.contexts[2] = offset + _classify_signed((a - b) // step)
        coder.contexts[3] = offset + _classify_signed(hint // step - code)
        coder.contexts[4] = offset + _classify_signed(site_color - code * step)
        coder.contexts[5] = offset + _classify_signed(as_int(history[first].root_errors[feature]))
        coder.contexts[6] = offset + _classify_signed(as_int(history[second].root_errors[feature]))
        coder.contexts[7] = offset + _classify_signed(error)
        select_contexts(coder, network, as_int(_ROOT_CONTEXTS), as_int(8))
        node = _ROOT_NODES + _SIGNED_NODE_COUNT * feature
        error = source[index].features[0, feature] // step - code
        error = _code_signed(coder, network, trace, node, error)
        block.features[0, feature] = clamp(code + error, MAX_FEATURE // step) * step
        state.root_errors[feature] = clamp(error, as_int(MAX_FEATURE))
        activity += abs(error)
    state.activities[0] = state.level_activities[0] = min(activity, 255)


@compile_kernel
def _code_entry(
    coder: Record,
    network: Record,
    trace: Records,
    step: int,
    source: Records,
    blocks: Records,
    adjacent: Shorts,
    history: Records,
    index: int,
    entry: int,
    level_contexts: tuple[int, int, int],
) -> None:
    block, state, level = blocks[index], history[index], ENTRY_LEVELS[entry]
    parent, entry_step = _PARENTS[entry], step * STEP_FACTORS[entry]
    near_activity = far_activity = parent_activity = 0
    for side in range(SIDE_COUNT):
        activities = history[adjacent[index, ADJACENT_SIDES[entry, side]]].activities
        other_entry = ADJACENT_ENTRIES[entry, side]
        near_activity += activities[other_entry] * (side < 4)
        far_activity += activities[other_entry] * (side >= 4)
        parent_activity += activities[_PARENTS[other_entry]]
    contexts = (
        *level_contexts,
        entry + ENTRY_COUNT * (state.level_activities[level] > 0),
        8 * _classify_magnitude(near_activity) + _classify_magnitude(far_activity),
        8 * min(entry, LUMA_ROOT + level - 1)
        + _classify_magnitude(as_int(state.activities[parent])),
        8 * level + _classify_magnitude(parent_activity // 4),
    )
    for position, context in enumerate(contexts):
        coder.contexts[position] = context
    select_contexts(coder, network, as_int(_ENTRY_CONTEXTS), len(contexts))
    is_changed = False
    for feature in range(FEATURE_COUNT):
        is_changed |= source[index].features[entry, feature] != block.features[entry, feature]
    coder.operation_count += 20 * SIDE_COUNT
    if not code_decision(coder, network, trace, _ENTRY_NODES + level, is_changed):
        return
    activity = 0
    for feature in range(FEATURE_COUNT):
        offset, held = 16 * feature, block.features[entry, feature] // entry_step
        for position, context in enumerate(contexts):
            coder.contexts[position] = context
        for side in range(2):
            other, code = adjacent[index, ADJACENT_SIDES[entry, side]], 0
            if other != NO_BLOCK:
                code = blocks[other].features[ADJACENT_ENTRIES[entry, side], feature] // entry_step
            coder.contexts[7 + side] = offset + _classify_signed(code)
        code = block.features[parent, feature] // (step * STEP_FACTORS[parent]) * (parent > 0)
        coder.contexts[9] = 16 * min(entry, LUMA_ROOT) + _classify_signed(code)
        coder.contexts[10] = offset + _classify_magnitude(activity)
        coder.contexts[11] = offset + _classify_signed(held) * state.has_reference
        select_contexts(coder, network, as_int(_FEATURE_CONTEXTS), as_int(12))
        node = _FEATURE_NODES + _SIGNED_NODE_COUNT * feature
        change = source[index].features[entry, feature] // entry_step - held
        change = _code_signed(coder, network, trace, node, change)
        block.features[entry, feature] = (
            clamp(held + change, MAX_FEATURE // entry_step) * entry_step
        )
        activity += abs(change)
    state.activities[entry] = min(activity, 255)
    state.level_activities[level] = min(state.level_activities[level] + activity, 255)


@compile_kernel
def _code_level(
    coder: Record,
    network: Record,
    trace: Records,
    kind: int,
    step: int,
    source: Records,
    blocks: Records,
    adjacent: Shorts,
    history: Records,
    index: int,
    level: int,
) -> None:
    start, end, state = LEVEL_STARTS[level], LEVEL_STARTS[level + 1], history[index]
    activity = coarse_activity = 0
    for side in range(SIDE_COUNT):
        activities = history[adjacent[index, side]].level_activities
        activity += activities[level]
        coarse_activity += activities[level - 1]
    mode = 9 + state.has_reference if kind == _FULL_KIND else state.header
    contexts = (
        16 * level + mode,
        8 * level + _classify_magnitude(activity),
        8 * level + _classify_magnitude(coarse_activity // 2),
    )
    for position, context in enumerate(contexts):
        coder.contexts[position] = context
    coder.contexts[3] = 8 * level + _classify_magnitude(as_int(state.level_activities[level - 1]))
    coder.contexts[4] = 16 * level + step
    coder.contexts[5] = 8 * level + blocks[index].site // CELL_COUNT
    select_contexts(coder, network, as_int(_LEVEL_CONTEXTS), as_int(6))
    features, held_features, is_changed = source[index].features, blocks[index].features, False
    for entry in range(start, end):
        for feature in range(FEATURE_COUNT):
            is_changed |= features[entry, feature] != held_features[entry, feature]
    coder.operation_count += 10 * (SIDE_COUNT + end - start)
    if code_decision(coder, network, trace, _LEVEL_NODES + level, is_changed):
        for position in range(start, end):
            entry = end - position if level == 1 else position
            _code_entry(
                coder,
                network,
                trace,
                step,
                source,
                blocks,
                adjacent,
                history,
                index,
                entry,
                contexts,
            )


@compile_kernel
def code_blocks(
    coders: Records,
    networks: Records,
    trace: Records,
    kind: int,
    step: int,
    source: Records,
    reference: Records,
    blocks: Records,
    site_colors: Codes,
) -> None:
    """All three lists have the same sites. `site_colors` is empty unless `kind` is a full view."""
    coder, network, adjacent = coders[0], networks[0], find_adjacent_blocks(blocks)
    history: Records = np.zeros(len(blocks) + 1, _HISTORY_DTYPE)  # The last row is `NO_BLOCK`.
    for state in history:
        state.header = _NO_HEADER
    start_coding(coder)
    _code_headers(coder, network, trace, kind, source, reference, blocks, adjacent, history)
    for level in range(LEVEL_COUNT if step else 0):
        for index, block in enumerate(blocks):
            has_evidence = block.weights[WEIGHT_COLUMNS[LEVEL_STARTS[level]]] > 0
            if not (has_evidence and history[index].needs_features):
                continue
            arguments = step, source, blocks, adjacent, history
            if level == 0:
                _code_roots(coder, network, trace, *arguments, site_colors, index)
            else:
                _code_level(coder, network, trace, kind, *arguments, index, level)
    finish_coding(coder)
