"""Measures trained appearance with no radio, against central training and image codecs.

Central training fits every scout's samples at once. The codecs get the same samples, averaged per
texel, as one image a tile whose header is not counted. Bytes are per m2 of surface.

    python benchmarks/appearance_quality.py demo --set building.textures=true
"""

import io
from dataclasses import replace
from pathlib import Path

import numpy as np
from model_quality import create_parser, load_world
from PIL import Image
from scipy.ndimage import gaussian_filter

from tilemesh.evaluation.scoring.colors import compare_tile_colors, score_colors
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.model.appearance.blocks import Appearance, list_blocks
from tilemesh.model.appearance.layout import find_adjacent_blocks, index_blocks
from tilemesh.model.appearance.restoration import BlockImages
from tilemesh.model.appearance.texels import CHROMA_SCALE, TEXELS_DTYPE
from tilemesh.model.appearance.texture import compose_texels
from tilemesh.model.appearance.training import train_blocks
from tilemesh.model.field.layout import CELL_COUNT, CELL_POSITIONS, NEIGHBORS
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import SHIPPED_PATH, load_weights
from tilemesh.protocol.messages import Quality
from tilemesh.training.appearance.examples import project_samples, record_sweep
from tilemesh.training.appearance.swarm import write_appearance
from tilemesh.training.swarm import OfflineSwarm

NO_TEXELS = np.empty(0, TEXELS_DTYPE)
CODEC_QUALITIES = {"JPEG": (5, 10, 20, 40, 70), "WEBP": (0, 10, 40, 70), "AVIF": (15, 30, 45, 60)}


def score_surfaces(truth, surfaces):
    score = score_colors(truth, [compare_tile_colors(truth, surface) for surface in surfaces])
    targets = "" if score.target_read_share is None else f", targets {score.target_read_share:.2f}"
    return f"{score.psnr_db:.2f} dB{targets}"


def score_states(truth, grid, model, states, delta_bytes=0):
    views = {tile: model.build_view(state, Quality.FULL) for tile, state in states.items()}
    surfaces = [model.extract_surface(grid, *item) for item in views.items()]
    area_m2 = sum(view.evidence for view in views.values())
    view_bytes = sum(len(model.appearance.encode_view(view, None)) for view in views.values())
    deltas = f", deltas {delta_bytes / area_m2:.1f} B" if delta_bytes else ""
    return f"{score_surfaces(truth, surfaces)}, views {view_bytes / area_m2:.1f} B{deltas}"


def train_federated(model, sweep, step):
    states = dict(sweep.states)
    writes = write_appearance(model, states, sweep.observations, step)
    return states, sum(len(write.payload) for write in writes)


def train_centrally(model, weights, sweep, step):
    states, texels = {}, project_samples(sweep, sweep.observations)
    for tile, state in sweep.states.items():
        blocks, _ = train_blocks(weights.appearance_layers, texels.get(tile, NO_TEXELS), step)
        geometry = model.build_view(state, Quality.EVIDENCE).codes
        table = model.appearance.merge_delta(b"", geometry, Appearance(step, blocks.tobytes()))
        states[tile] = replace(state, appearance=table)
    return states


def fill_gaps(values, weights):
    """Give each texel without a sample the mean of the nearest ones in its block."""
    sums, totals = (
        gaussian_filter(array.astype(float), 0.7, axes=(-2, -1), truncate=12)
        for array in (values * weights, weights)
    )
    return np.where(weights > 0, values, sums / np.maximum(totals, 1e-300))


def average_texels(texels, sites):
    """Return (block, u, v, 3) YCoCg around 0 for the blocks at `sites`."""
    indices = index_blocks(texels)[np.column_stack([sites, NEIGHBORS[sites, :2]])]
    texels = texels[indices[np.arange(len(sites)), (indices >= 0).argmax(axis=1)]]
    luma = fill_gaps(texels["luma"].reshape(-1, 8, 8) - 128.0, texels["weights"].reshape(-1, 8, 8))
    weights = texels["chroma_weights"].reshape(-1, 1, 2, 2).repeat(2, axis=1)
    chroma = fill_gaps(texels["chroma"].reshape(-1, 2, 2, 2) / CHROMA_SCALE, weights)
    return np.stack([luma, *np.kron(chroma, np.ones((4, 4))).swapaxes(0, 1)], axis=-1)


def transcode_blocks(blocks, codec, quality):
    """Code `blocks` as one image, eight to a row. Return the decoded blocks and their bytes."""

    def encode(pixels):
        file = io.BytesIO()
        image = Image.frombytes("YCbCr", pixels.shape[1::-1], pixels.tobytes()).convert("RGB")
        image.save(file, codec, quality=quality)
        return file.getvalue()

    padded = np.pad(blocks, ((0, -len(blocks) % 8), (0, 0), (0, 0), (0, 0)))
    pixels = (padded.reshape(-1, 8, 8, 8, 3).swapaxes(1, 2) + 128.5).clip(0, 255).astype(np.uint8)
    data, header = encode(pixels.reshape(-1, 64, 3)), encode(np.full((8, 8, 3), 128, np.uint8))
    decoded = np.asarray(Image.open(io.BytesIO(data)).convert("YCbCr"), np.float32) - 128
    decoded = decoded.reshape(-1, 8, 8, 8, 3).swapaxes(1, 2).reshape(padded.shape)
    return decoded[: len(blocks)], len(data) - len(header)


def score_image_codec(truth, grid, model, states, texels, codec, quality):
    """Replace the texels of `states`, keeping their geometry and the texture filter."""
    surfaces, byte_count, area_m2 = [], 0, 0.0
    for tile, state in states.items():
        view = model.build_view(state, Quality.FULL)
        surface, blocks = model.extract_surface(grid, tile, view), list_blocks(view.codes)
        if surface.texture is not None:
            directions, cells = np.divmod(blocks["site"], CELL_COUNT)
            keys = [CELL_POSITIONS[cells, (directions // 2 + turn) % 3] for turn in (2, 1, 0)]
            order = np.lexsort([*keys, directions])
            colors = average_texels(texels[tile], blocks["site"])
            colors[order], tile_bytes = transcode_blocks(colors[order], codec, quality)
            chroma = colors[..., 1:].reshape(-1, 2, 4, 2, 4, 2).mean(axis=(2, 4))
            adjacent = find_adjacent_blocks(blocks)
            coded = compose_texels(BlockImages(colors[..., 0], np.moveaxis(chroma, 3, 1)), adjacent)
            surface = replace(surface, texture=surface.texture._replace(texels=coded))
            byte_count += tile_bytes
        surfaces.append(surface)
        area_m2 += view.evidence
    return f"{score_surfaces(truth, surfaces)}, views {byte_count / area_m2:.1f} B"


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--weights", type=Path, default=SHIPPED_PATH)
    parser.add_argument("--steps", type=int, nargs="*", default=[1, 2, 3, 6, 12])
    parser.add_argument("--codecs", nargs="*", default=list(CODEC_QUALITIES))
    arguments = parser.parse_args()
    (world, until_s), weights = load_world(arguments), load_weights(arguments.weights)
    model, truth = SceneModel(weights=weights), GroundTruth(world)
    sweep, common = record_sweep(OfflineSwarm(world, model), until_s), (truth, world.grid, model)
    print(f"True flat colour: {truth.flat_color_psnr_db:.2f} dB")
    print(f"Site colours: {score_states(*common, sweep.states)}")
    for step in arguments.steps:
        central = train_centrally(model, weights, sweep, step)
        print(f"Step {step}, scouts: {score_states(*common, *train_federated(model, sweep, step))}")
        print(f"Step {step}, central: {score_states(*common, central)}")
    states, texels = (
        train_centrally(model, weights, sweep, 1),
        project_samples(sweep, sweep.observations),
    )
    for codec in arguments.codecs:
        for quality in CODEC_QUALITIES[codec]:
            print(f"{codec} {quality}:", score_image_codec(*common, states, texels, codec, quality))


if __name__ == "__main__":
    main()
