"""Seeded logs of one tile, with deltas and restored views, as the fourth release merged them."""

from pathlib import Path

import msgspec

from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality

LOGS_PATH = Path(__file__).with_name("restored-views-fourth-release.msgpack")


def test_logs_with_restored_views_replay_to_the_released_digests():
    fixture = msgspec.msgpack.decode(LOGS_PATH.read_bytes())
    model = SceneModel().select_release(fixture["model_hash"])
    assert fixture["model_hash"] in model.accepted_hashes[1:]
    for log in fixture["logs"]:
        states = [model.create_state()]
        for entry in log:
            state, ancestor = states[-1], states[entry["base_version"]]
            if "view" in entry:
                view = model.decode_view(entry["view"], Quality.GEOMETRY)
                options = {key: entry[key] for key in ("is_newer", "observed_s")}
                state = model.merge_view(state, ancestor, view, **options)
            else:
                base, payload = model.build_view(ancestor, Quality.GEOMETRY), entry["payload"]
                state = model.merge_delta(state, base, payload, is_in_view=entry["is_in_view"])
            assert state.digest == entry["digest"]
            states.append(state)
