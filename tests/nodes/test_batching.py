import random
from contextlib import suppress
from unittest.mock import patch

import msgspec

from tilemesh.network.mesh import Mesh
from tilemesh.nodes.batch_codec import MAX_BATCH_MESSAGE_COUNT
from tilemesh.nodes.mesh_node import _BATCH_CODEC
from tilemesh.nodes.position_messages import PositionBatch, PositionReport
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import DeltaId, Quality, Release, Submit
from tilemesh.replication.wire import encode_message


def test_any_batch_of_real_messages_round_trips_and_its_mutations_are_contained(start_swarm):
    swarm, generator = start_swarm(), random.Random(1)
    swarm.run_for(30)
    messages = [envelope.message for envelope in swarm.deliveries]
    assert len(set(map(type, messages))) >= 10
    extreme = PositionReport(
        ((2**32 - 1, 0, -(2**31), 2**31, -1, 0), (0, 2**32 - 1, 2**31, -1, 0, 255))
    )
    payloads = [
        encode_message(message)
        for message in messages + 20 * [PositionBatch(((1, 0, extreme),), 0)]
    ]
    for _ in range(300):
        batch = generator.choices(payloads, k=generator.randint(1, MAX_BATCH_MESSAGE_COUNT))
        data = bytearray(_BATCH_CODEC.encode_batch(batch))
        assert _BATCH_CODEC.decode_batch(bytes(data)) == batch
        data[generator.randrange(len(data))] = generator.randrange(256)
        with suppress(msgspec.DecodeError):
            _BATCH_CODEC.decode_batch(bytes(data[: generator.randrange(2 * len(data))]))


def test_each_further_delta_of_a_batch_has_a_header_of_under_8_bytes():
    submits = [
        Submit(
            DeltaId(200, 2**31, 500 + n), 2000 + 3 * n, n % 4, Quality.GEOMETRY, 900 * n, 2**31, b""
        )
        for n in range(11)
    ]
    first, whole = (_BATCH_CODEC.encode_batch(map(encode_message, submits[:n])) for n in (1, 11))
    assert len(whole) - len(first) < 10 * 8


def test_keyed_messages_share_one_packet_and_are_queued_until_it_is_acknowledged(start_swarm):
    swarm = start_swarm("radio.loss=0", "duration_s=5")
    swarm.drain()
    swarm.deliveries.clear()  # The mission itself releases grants.
    context, tiles = swarm.get_node(swarm.scout_ids[0])._context, [0, 1, 2, 1]
    with patch.object(Mesh, "send", autospec=True, side_effect=Mesh.send) as send:
        for tile in tiles:
            context.send_message(swarm.now, 1, Release(tile), TrafficClass.DELTA, key=tile)
        assert context.mesh.is_queued(1, 2)
        context.mesh.poll(swarm.now + 0.1)
        assert [context.mesh.is_queued(1, tile) for tile in range(4)] == [True, True, True, False]
        for _ in range(150):
            swarm.simulator.run_interval()
    classes = [call.args[4] for call in send.mock_calls if call.args[0] is context.mesh]
    assert classes.count(TrafficClass.DELTA) == 1
    assert [envelope.message.tile for envelope in swarm.list_deliveries(Release)] == [0, 1, 2]
    assert not context.mesh.is_queued(1, 2)
