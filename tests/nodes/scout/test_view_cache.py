import numpy as np

from testbed.model.scenes import create_random_codes
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.messages import CodedView, Quality


def create_view(cache, version):
    codes = create_random_codes(np.random.default_rng(version), Quality.GEOMETRY, 50)
    view = TileView(Quality.GEOMETRY, codes)
    coded = CodedView(0, version, version, view.quality, SceneModel().encode_view(view), None)
    return view, cache.create_entry(coded, view)


def test_recent_view_is_not_decoded_again_and_is_counted():
    charges = []
    cache = ViewCache(SceneModel(charge_operations=charges.append), 10_000)
    view, entry = create_view(cache, 1)
    cache.store_entry(0, entry)
    assert (cache.load_view(0), charges) == (view, [])
    assert cache.nbytes > view.nbytes + len(entry.data)


def test_view_in_flight_does_not_replace_the_stored_one():
    cache = ViewCache(SceneModel(), 10_000)
    stored_view, stored_entry = create_view(cache, 1)
    cache.store_entry(0, stored_entry)
    sent_view, sent_entry = create_view(cache, 2)
    assert cache.load_view(0) == stored_view
    cache.store_entry(0, sent_entry)
    assert cache.load_view(0) == sent_view
