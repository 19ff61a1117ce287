import random
import typing
from unittest.mock import patch

import msgspec
import pytest
from msgspec import inspect

from tilemesh.nodes.batching_mesh import BatchingMesh
from tilemesh.nodes.feed_messages import FeedViews
from tilemesh.nodes.mesh_node import _DECODER
from tilemesh.nodes.navigation.messages import Gossip
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Outcome, Status, Submit
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.raft.messages import GroupMessage
from tilemesh.replication.registers.messages import RegisterRequest
from tilemesh.replication.registers.writes import Namespace, Write
from tilemesh.replication.wire import encode_message

MESSAGE_TYPES = typing.get_args(_DECODER.type)
EDGE_VALUES = (0, 1, 2, 3, 255, 2**16, 2**31, 2**32 - 1)


def list_leaves(type_info, field_name=None):
    """Yield the name and type of each scalar that `type_info` can hold at any depth."""
    match type_info:
        case inspect.StructType():
            yield f"{type_info.cls.__name__}.tag", inspect.IntType()
            for field in type_info.fields:
                yield from list_leaves(field.type, f"{type_info.cls.__name__}.{field.name}")
        case inspect.UnionType(types=items) | inspect.TupleType(item_types=items):
            for item in items:
                yield from list_leaves(item, field_name)
        case inspect.VarTupleType():
            yield from list_leaves(type_info.item_type, field_name)
        case _:
            yield field_name, type_info


def test_only_coded_deltas_views_tables_of_flags_and_point_offers_are_opaque():
    leaves = list(list_leaves(inspect.type_info(_DECODER.type)))
    plain_types = (inspect.IntType, inspect.BoolType, inspect.EnumType, inspect.NoneType)
    opaque = {name: leaf for name, leaf in leaves if not isinstance(leaf, plain_types)}
    assert {name.split(".")[0] for name, _ in leaves} >= {t.__name__ for t in MESSAGE_TYPES}
    table_names = ("pages", "claims", "finished_sectors", "finished_pages", "openings")
    sector_tables = {f"Update.{name}" for name in table_names}
    tables = {
        "FeedStatus.outdated_mask",
        "RestoreRequest.pending_mask",
        "Coverage.levels",
        "Digest.versions",
        "Opening.mask",
        "Sighting.floor_cells",
        "Passages.boxes",
        "Swath.quadrants",
        *sector_tables,
        "CellUpdate.pages",
        "CellUpdate.claims",
        "CellDigest.versions",
    }
    marker_fields = {"Write.key", "Write.value", "RegisterReply.entries"}
    payloads = {"Chunk.data", "Submit.payload", "CodedView.data"}
    payloads |= {"RestoredDelta.payload", "RestoredDelta.base", "RestoredView.payload"}
    assert set(opaque) == {*payloads, *tables, *marker_fields, "PointOffer.points"}
    assert opaque["PointOffer.points"].max_length == 256 * 8
    assert {opaque[name].max_length for name in payloads} == {MAX_PAYLOAD_BYTES}
    assert opaque["Write.value"].max_length == MAX_PAYLOAD_BYTES
    assert {opaque[name].max_length for name in marker_fields - {"Write.value"}} == {8, 17}


def test_marker_record_from_a_scout_is_stored_nowhere(start_swarm):
    swarm = start_swarm()
    swarm.run_for(10)
    client, holder = (
        swarm.get_node(TABLET_ID).operator_state.client,
        swarm.get_node(1)._service._holder,
    )
    keys = {}
    for source in (swarm.scout_ids[0], TABLET_ID):
        keys[source] = Namespace.MARKER.create_key(bytes([source]))
        writes = (Write(keys[source], (), b"pixels"),)
        swarm.inject(
            source, 1, RegisterRequest(0, client.configurations, holder._incarnation, writes=writes)
        )
    swarm.wait_until(lambda: client.state.saved_ids)
    assert [write.key for write in client.state.writes.values()] == [keys[TABLET_ID]]


def test_frame_as_a_payload_is_neither_applied_nor_stored(start_swarm):
    swarm = start_swarm()
    swarm.drain()
    tiles, stored = swarm.read_tiles(), swarm.read_tablet_views()
    submit = swarm.list_deliveries(Submit)[-1]
    *_, feed = (e for e in swarm.list_deliveries(FeedViews) if e.message.views)
    frame = swarm.world.render_frame(submit.source, 20)
    pixels = frame.depth.tobytes() + frame.color.tobytes()
    replace = msgspec.structs.replace

    with pytest.raises(msgspec.ValidationError):
        _DECODER.decode(encode_message(replace(submit.message, payload=bytes(64 * 48 * 2))))

    delta_id = replace(submit.message.delta_id, sequence=10**6)
    view = replace(feed.message.views[0], version=10**6, data=pixels, reference=None)
    swarm.inject(feed.source, TABLET_ID, replace(feed.message, views=(view,)))
    forged = replace(submit.message, delta_id=delta_id, payload=pixels)
    # The shard may have a new leader, which has no route to the scout.
    with patch.object(BatchingMesh, "send", autospec=True, side_effect=BatchingMesh.send) as send:
        for replica_id in swarm.replica_ids:
            swarm.inject(submit.source, replica_id, forged)
        swarm.run_for(5)
    swarm.drain()
    messages = (_DECODER.decode(call.args[3]) for call in send.mock_calls)
    outcomes = [message for message in messages if isinstance(message, Outcome)]
    assert {o.status for o in outcomes if o.delta_id == delta_id} == {Status.MALFORMED}
    assert (swarm.read_tiles(), swarm.read_tablet_views()) == (tiles, stored)


def mutate_bytes(generator, payload):
    start = generator.randrange(len(payload))
    end = start + generator.choice([0, 1, 1, 1, len(payload)])
    return payload[:start] + generator.randbytes(generator.randrange(3)) + payload[end:]


def mutate_value(generator, value):
    """Change one scalar of a decoded MessagePack value, keeping its type."""
    if isinstance(value, list) and value:
        index = generator.randrange(len(value))
        return [*value[:index], mutate_value(generator, value[index]), *value[index + 1 :]]
    if isinstance(value, bytes):
        return mutate_bytes(generator, value or b"\0")
    if isinstance(value, bool):
        return not value
    return generator.choice(EDGE_VALUES)


@pytest.mark.parametrize(
    ("seed", "spared_types"), [(1, GroupMessage), (103, GroupMessage), (104, GroupMessage), (1, ())]
)
def test_mutated_messages_raise_on_no_role(start_swarm, seed, spared_types):
    """Mutations of recent traffic refer to open requests. Sparing Raft keeps more of them open."""
    swarm, generator = start_swarm("drain_s=1"), random.Random(seed)
    swarm.wait_until(lambda: swarm.list_deliveries(FeedViews))
    dropped = []

    def drop_some(envelope):
        is_dropped = generator.random() < 0.3 and not isinstance(envelope.message, spared_types)
        dropped.extend([envelope] * is_dropped)
        return not is_dropped

    swarm.accept_delivery = drop_some
    envelopes = [e for e in swarm.deliveries if not isinstance(e.message, spared_types)]
    while swarm.now < swarm.world.scenario.duration_s - 1:
        for _, source, destination, message in dropped * 5 + generator.choices(envelopes, k=60):
            payload = encode_message(message)
            mutated = mutate_value(generator, msgspec.msgpack.decode(payload))
            for receiver in (destination, generator.choice(swarm.mission.node_ids)):
                if receiver != source:
                    swarm.inject(source, receiver, mutate_bytes(generator, payload))
                    swarm.inject(source, receiver, msgspec.msgpack.encode(mutated))
        dropped.clear()
        for host in swarm.simulator.hosts.values():
            host._platform.operation_count = 0
        swarm.run_for(1)
    for node_id in swarm.mission.node_ids:
        assert swarm.get_node(node_id).get_status()["malformed_messages"] > 0


def test_gossip_is_too_small_to_carry_a_sensor_frame(start_swarm):
    """Its tables are opaque. A depth image of the default sensor has 3,072 pixels."""
    swarm = start_swarm("swarm.navigation=explore", "swarm.hotspot_drones=0")
    swarm.run_for(15)
    sizes = [len(encode_message(envelope.message)) for envelope in swarm.list_deliveries(Gossip)]
    assert max(sizes) <= 400
