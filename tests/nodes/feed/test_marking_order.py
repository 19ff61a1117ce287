"""While the map grows, a tile's geometry does not wait for the bytes of its markings."""

from testbed.nodes.feeds import get_receiver, list_views
from testbed.nodes.probes import TEXTURED
from tilemesh.model.appearance.selection import find_markings
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import TABLET_ID


def test_geometry_precedes_markings_which_follow_without_a_permit(start_swarm):
    """The tablet announces itself after 60 s, so the leaders hold both when the feed starts."""
    swarm = start_swarm(*TEXTURED, "swarm.drones=4", "duration_s=60")
    controller = get_receiver(swarm)._credits
    compute_credit = controller.compute_credit
    controller.compute_credit = lambda *arguments: compute_credit(*arguments)._replace(
        accepts_refinements=False, has_permit=False
    )
    announce = swarm.get_node(TABLET_ID)._mesh.set_announcement
    swarm.get_node(TABLET_ID)._mesh.set_announcement = lambda now, payload: (
        announce(now, payload) if now > 60 else None
    )
    swarm.run_for(100)
    views = {v.tile: swarm.model.decode_view(v.data, v.quality) for v in swarm.read_tablet_views()}
    marked_tiles = {t for t, v in views.items() if find_markings(v.appearance.copy_blocks()).any()}
    assert len(marked_tiles) >= 3
    first_qualities = {view.tile: view.quality for view in reversed(list_views(swarm))}
    assert {first_qualities[tile] for tile in marked_tiles} == {Quality.GEOMETRY}
