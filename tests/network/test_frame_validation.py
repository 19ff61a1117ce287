"""Malformed, replayed and wrongly keyed frames are counted and dropped."""

import random

import msgspec
import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from tilemesh.network.discovery import beacons
from tilemesh.network.link.fragments import encode_record
from tilemesh.network.mesh import Mesh
from tilemesh.network.packets import Packet, PacketKind, encode_packet
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.radio import SendOutcome, SendReport


def record_conversation():
    """Return a testbed, and all frames of the handshake and the messages from node 1 to 0."""
    testbed = MeshTestbed(list_chain_positions(2), loss=0)
    recorded = []
    testbed.on_transmission = lambda sender, sent: (
        sent.recipient == 0 and recorded.append(sent.frame)
    )
    for index in range(50):
        testbed.send(1, 0, bytes([index]) * 100, TrafficClass.FEED)
        testbed.run_for(0.1)
    assert len(testbed.deliveries.pop(0)) == 50
    return testbed, list(recorded)


def count_rejections(mesh):
    status = mesh.get_status()
    return sum(status.get(f"{x}_frames", 0) for x in ("malformed", "unauthenticated", "replayed"))


@pytest.mark.parametrize("restarted", [(), (0,), (1,), (0, 1)])
def test_replayed_frames_deliver_nothing_and_end_no_session(restarted):
    testbed, recorded = record_conversation()
    for node_id in restarted:
        testbed.start_node(node_id)
    testbed.send(1, 0, b"opens the link", TrafficClass.FEED)
    testbed.run_for(1)
    assert testbed.deliveries.pop(0)
    session_count = testbed.sum_counter("sessions")
    for frame in recorded:
        testbed.inject_frame(0, frame)
        testbed.run_for(0.05)
    assert count_rejections(testbed.get_mesh(0)) >= 50
    testbed.send(1, 0, b"fresh", TrafficClass.FEED)
    testbed.run_for(0.1)
    assert [payload for _, _, payload in testbed.deliveries[0]] == [b"fresh"]
    assert testbed.sum_counter("sessions") == session_count


def test_a_conversation_replayed_to_a_new_boot_starts_no_session():
    testbed, recorded = record_conversation()
    testbed.crash_node(1)
    testbed.start_node(0)
    for frame in recorded:
        testbed.inject_frame(0, frame)
    assert not testbed.deliveries[0]
    assert testbed.sum_counter("sessions") == 0


def test_a_node_with_another_key_cannot_connect():
    testbed = MeshTestbed(list_chain_positions(2))
    plan = msgspec.structs.replace(testbed.plan, key=b"other")
    testbed.start_node(1, plan)
    testbed.send(1, 0, b"x", TrafficClass.FEED)
    testbed.run_for(10)
    assert testbed.sum_counter("sessions") == 0
    assert testbed.get_mesh(0).get_status()["unauthenticated_frames"] > 0


@pytest.mark.parametrize("is_broadcast", [False, True])
def test_every_bit_of_a_frame_is_authenticated(is_broadcast):
    testbed, _ = record_conversation()
    receiver = testbed.get_mesh(0)
    if is_broadcast:
        testbed.call_mesh(1, Mesh.broadcast, b"intact")
    else:
        testbed.send(1, 0, b"intact", TrafficClass.FEED)
    frame = testbed.call_mesh(1, Mesh.pop_transmission).frame
    rejection_count = count_rejections(receiver)
    for bit in range(8 * len(frame)):
        altered = (int.from_bytes(frame) ^ 1 << bit).to_bytes(len(frame))
        assert testbed.call_mesh(0, Mesh.handle_frame, altered, 30, 0) == []
    assert count_rejections(receiver) - rejection_count == 8 * len(frame)
    assert testbed.call_mesh(0, Mesh.handle_frame, frame, 30, 0) == [(1, b"intact")]


def test_random_bytes_are_counted_and_dropped():
    testbed, _ = record_conversation()
    mesh, generator = testbed.get_mesh(0), random.Random(1)
    rejection_count = count_rejections(mesh)
    for _ in range(20_000):
        prefix = generator.choice([b"", b"\x00\x01", b"\x00\x01\x81", b"\x40\x01", b"\xc0\x01"])
        frame = prefix + generator.randbytes(generator.choice([0, 3, 7, 13, 40, 300, 2000]))
        assert testbed.call_mesh(0, Mesh.handle_frame, frame, 30, 0) == []
    assert count_rejections(mesh) - rejection_count == 20_000


def create_fuzzed_body(generator, sender):
    """Return random bytes, or a valid record with random fields and a few altered bytes."""
    if generator.random() < 0.3:
        return generator.randbytes(generator.randrange(60))
    packet = Packet(
        source=generator.choice([sender, generator.randrange(7)]),
        destination=generator.randrange(7),
        traffic_class=0,
        payload=generator.randbytes(generator.choice([0, 2, 12, 90])),
        created_at=0.0,
        kind=generator.choice(list(PacketKind)),
        source_gateway=generator.randrange(6),
        destination_gateway=generator.randrange(6),
        next_bound=generator.randrange(20),
        detours=tuple(generator.randrange(7) for _ in range(generator.randrange(3))),
    )
    data = encode_packet(packet, 1.0, sender, 1)
    body = bytearray(encode_record(generator.randrange(7), data, 0, 0, 100)[0])
    for _ in range(generator.randrange(3)):
        body[generator.randrange(len(body))] ^= 1 << generator.randrange(8)
    return bytes(body)


@pytest.mark.parametrize("sender", [2, 4])
def test_correctly_signed_garbage_raises_nothing_and_keeps_memory_bounded(sender):
    testbed = MeshTestbed(list_chain_positions(4), 2, loss=0)
    testbed.run_for(3)
    testbed.send(sender, 1, b"opens the link", TrafficClass.CONTROL)
    testbed.run_for(1)
    session = testbed.get_mesh(sender)._table.links[1]._session
    testbed.crash_node(sender)
    generator = random.Random(sender)
    for _ in range(6_000):
        testbed.inject_frame(1, session.sign_frame(create_fuzzed_body(generator, sender)))
        testbed.run_for(0.0004)
    testbed.run_for(10)
    assert testbed.get_mesh(1).get_status()["malformed_frames"] > 1_000
    assert len(testbed.deliveries[1]) > 100
    assert testbed.hosts[1].peak_memory_bytes < 420_000


def test_routes_recover_from_correctly_signed_garbage_beacons():
    testbed, generator = MeshTestbed(list_chain_positions(4), 20), random.Random(1)
    key = testbed.get_mesh(1)._context.key
    for counter in range(2_000):
        destinations = sorted(generator.sample(range(26), 3))
        routes = [(n, generator.getrandbits(6), generator.getrandbits(8)) for n in destinations]
        body = generator.randbytes(6) + b"\x01\x00" + generator.randbytes(8)
        body = (body + beacons.encode_routes(routes))[: generator.randrange(60)]
        sender, flags = generator.randrange(25), generator.getrandbits(6)
        testbed.inject_frame(1, beacons.sign_broadcast(key, sender, flags, counter, counter, body))
        testbed.run_for(0.004)
    assert testbed.get_mesh(1).get_status()["malformed_frames"] > 200
    testbed.run_for(60)
    assert [testbed.get_mesh(0).estimate_cost(node_id) for node_id in range(4)] == [0, 1, 2, 3]


def test_forged_acknowledgements_lose_and_alter_no_message_and_leak_nothing(radio):
    testbed, generator = MeshTestbed(list_chain_positions(3), **radio), random.Random(1)
    testbed.run_for(15)
    mesh, payloads = testbed.get_mesh(2), [generator.randbytes(600) for _ in range(300)]

    def forge_report(sender, send):
        if sender == 2 and generator.random() < 0.3:
            send.frame = bytes(len(send.frame))
            report = SendReport(send.token, generator.choice(list(SendOutcome)), 1)
            testbed.schedule(testbed.now, testbed.call_mesh, 2, Mesh.handle_send_report, report)

    testbed.on_transmission = forge_report
    accepted = set()
    for payload in payloads:
        if testbed.send(2, 0, payload, TrafficClass.DELTA):
            accepted.add(payload)
        testbed.run_for(0.1)
    testbed.on_transmission = lambda *_: None
    testbed.run_for(30)
    assert set() < {payload for _, _, payload in testbed.deliveries.pop(0)} == accepted
    assert sum(mesh._buffer.local_bytes) == 0
    for payload in payloads:
        assert testbed.send(2, 0, payload, TrafficClass.DELTA)
        testbed.run_for(0.2)
    testbed.run_for(5)
    assert {payload for _, _, payload in testbed.deliveries[0]} == set(payloads)
