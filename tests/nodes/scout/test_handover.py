"""The samples that a joined scout keeps for its next boot."""

import pytest

from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.protocol.messages import Outcome


@pytest.mark.parametrize("is_payload_sent", [False, True])
def test_unanswered_delta_is_exported_only_if_it_was_never_sent(start_swarm, is_payload_sent):
    """A log may hold a sent delta, and a tablet restores it after the next boot has read."""
    swarm = start_swarm("swarm.navigation=explore", "sensor.width=32", "sensor.height=24")
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, Outcome)
    scout = swarm.get_node(swarm.scout_ids[0])
    writer, evidence = scout._writer, scout._evidence
    swarm.wait_until(lambda: writer.list_deltas() and not writer.has_replies)
    deltas = writer.list_deltas()
    if not is_payload_sent:  # As after a fit on a cached base, which is offered by its id.
        for delta in deltas:
            writer.query_outcome(swarm.now, delta, WriteClass.BACKLOG)
    for tile in evidence._store.list_tiles():
        evidence._shed_tile(tile)

    expected_tiles = set() if is_payload_sent else {delta.submit.tile for delta in deltas}
    assert {item.tile for item in scout.export_evidence()} == expected_tiles
