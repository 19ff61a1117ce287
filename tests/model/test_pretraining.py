import numpy as np
import pytest

from testbed.model.scenes import apply_frames, create_floor, render_frames
from tilemesh.model.codec.tile_codec import NO_REFERENCE
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.surface import decoder
from tilemesh.model.weights import Weights, load_weights, save_weights
from tilemesh.protocol.messages import Quality
from tilemesh.training.contexts import train_geometry_contexts
from tilemesh.training.examples import collect_examples
from tilemesh.training.surface_decoder import train_decoder


@pytest.fixture(scope="module")
def examples():
    return collect_examples(0)


def test_trained_context_network_compresses_an_unseen_tile(examples, tmp_path):
    pairs = [
        (content, reference)
        for content, reference in examples.contents
        if content.kind == Quality.GEOMETRY and reference == NO_REFERENCE
    ]
    weights, untrained = Weights.create_untrained(), SceneModel(weights=Weights.create_untrained())
    weights.context_networks[0], _ = train_geometry_contexts(pairs[:200])
    save_weights(weights, tmp_path / "weights.npz")
    model = SceneModel(weights=load_weights(tmp_path / "weights.npz"))
    frames = render_frames([create_floor(0.15)], [(2, 2, 1.5)])
    view = model.build_view(apply_frames(model, model.create_state(), frames), Quality.GEOMETRY)
    assert model.decode_view(model.encode_view(view), Quality.GEOMETRY) == view
    assert len(model.encode_view(view)) < len(untrained.encode_view(view)) / 2
    assert model.model_hash != untrained.model_hash


def test_trained_decoder_lowers_the_error_on_held_out_tiles(examples):
    weights, _ = train_decoder(np.vstack(examples.inputs[8:]), np.vstack(examples.targets[8:]))
    targets = np.vstack(examples.targets[:8])
    errors = decoder.evaluate_decoder(weights, np.vstack(examples.inputs[:8])) - targets
    assert np.nanmean(errors**2) < 0.8 * np.nanmean(targets**2)


def test_weights_of_another_format_are_refused(tmp_path):
    np.savez(tmp_path / "weights.npz", format_version=99)
    with pytest.raises(ValueError, match="format version 99"):
        load_weights(tmp_path / "weights.npz")
