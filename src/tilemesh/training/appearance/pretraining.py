"""Trains the appearance network, the entropy model of its features, and their restoration."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from functools import partial
from typing import Final

from tilemesh.model.appearance.codec import AppearanceCodec, AppearanceContext
from tilemesh.model.appearance.model import get_view_context
from tilemesh.model.field.site_codes import DELTA_KIND
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Records, ignore_operations
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import Weights
from tilemesh.protocol.messages import Quality
from tilemesh.training.appearance.examples import Sweep, list_planes, record_training_sweep
from tilemesh.training.appearance.network import train_layers
from tilemesh.training.appearance.restoration import collect_restoration_examples, train_restorer
from tilemesh.training.appearance.swarm import write_appearance
from tilemesh.training.contexts import train_context_network

_STEPS_PER_BUILDING: Final = 500
_RESTORATION_BUILDING_FACTOR: Final = 4
_QUANTIZER_STEPS: Final = (3, 4, 6, 2, 9, 5, 4, 12)


def train_appearance_weights(
    weights: Weights,
    building_count: int,
    executor: Executor,
    report_progress: Callable[[str], None],
    is_linear: bool = False,
) -> Weights:
    """Return `weights` with those for appearance replaced. `is_linear` gives a baseline."""
    sweeps = list(executor.map(record_training_sweep, range(building_count)))
    planes = [plane for sweep in sweeps for plane in list_planes(sweep)]
    layers, loss = train_layers(planes, _STEPS_PER_BUILDING * building_count, is_linear)
    report_progress(f"appearance network: mean squared error {loss:.1f}")
    weights = replace(weights, appearance_layers=layers)
    network, mean_bytes = train_context_network(_trace_sections(weights, sweeps))
    report_progress(f"context network for appearance: {mean_bytes:.1f} bytes")
    weights = replace(weights, appearance_contexts=network.reshape(1))
    del sweeps, planes
    return train_restoration_weights(
        weights, _RESTORATION_BUILDING_FACTOR * building_count, executor, report_progress
    )


def train_restoration_weights(
    weights: Weights,
    building_count: int,
    executor: Executor,
    report_progress: Callable[[str], None],
) -> Weights:
    """Return `weights` with another restorer, which leaves the model hash as it is."""
    collect_examples = partial(collect_restoration_examples, weights)
    restorer, gain_db = train_restorer(executor.map(collect_examples, range(building_count)))
    report_progress(f"restoration network: {gain_db:+.2f} dB")
    return replace(weights, restorer=restorer)


def _trace_sections(weights: Weights, sweeps: Sequence[Sweep]) -> Iterator[Records]:
    """Trace each delta, its base, and the view after it: in turn whole and as a difference."""
    model = SceneModel(weights=weights)
    codec = AppearanceCodec(weights.appearance_contexts, ignore_operations)
    for index, sweep in enumerate(sweeps):
        states, step = dict(sweep.states), _QUANTIZER_STEPS[index % len(_QUANTIZER_STEPS)]
        held_views: dict[int, TileView] = {}
        for _, tile, base, payload in write_appearance(model, states, sweep.observations, step):
            if not payload:
                continue
            context = AppearanceContext(DELTA_KIND, base.codes, base.appearance)
            yield codec.trace_decisions(model.decode_delta(payload, base).appearance, context)
            full_view, held = (
                model.build_view(states[tile], Quality.FULL),
                held_views.pop(tile, None),
            )
            for view, reference in ((base, None), (full_view, held)):
                if view.appearance:
                    yield codec.trace_decisions(view.appearance, get_view_context(view, reference))
            if held is None:
                held_views[tile] = full_view
