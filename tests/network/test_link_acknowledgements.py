"""Link acknowledgements are not authenticated, so a false one must drop no message."""

import random

import pytest

from testbed.mesh.simulation import MeshTestbed
from testbed.mesh.topologies import DIAMOND, create_pair, list_payloads
from tilemesh.network.mesh import Mesh
from tilemesh.network.packets import MAX_MESSAGE_BYTES
from tilemesh.protocol.radio import EVERY_NODE, SendOutcome, SendReport, TrafficClass


def forge_reports(testbed, node_id, choose_outcome):
    """Destroy each frame of `node_id` for which `choose_outcome(send)` is not None."""

    def forge_report(sender, send):
        is_unicast = sender == node_id and send.recipient != EVERY_NODE
        if is_unicast and (outcome := choose_outcome(send)) is not None:
            send.frame, report = bytes(len(send.frame)), SendReport(send.token, outcome, 1)
            testbed.schedule(
                testbed.now, testbed.call_mesh, node_id, Mesh.handle_send_report, report
            )

    testbed.on_transmission = forge_report


@pytest.mark.parametrize("size", [10, 600, MAX_MESSAGE_BYTES])
def test_forged_acknowledgements_drop_and_duplicate_no_message(size, radio):
    testbed, generator = create_pair(**radio), random.Random(size)
    testbed.run_for(10)
    idle_bytes = testbed.get_mesh(1).get_memory_bytes()
    forge_reports(testbed, 1, lambda _: SendOutcome.DELIVERED if generator.random() < 0.1 else None)
    payloads = [generator.randbytes(size) for _ in range(30)]
    for payload in payloads:
        assert testbed.send(1, 0, payload, TrafficClass.DELTA)
        testbed.run_for(generator.choice([0.1, 1, 8]) + size / 4000)
    testbed.run_for(30)
    assert sorted(list_payloads(testbed, 0)) == sorted(payloads)
    assert testbed.get_mesh(1).get_memory_bytes() == idle_bytes


@pytest.mark.parametrize(("is_expendable", "expected_count"), [(False, 5), (True, 0)])
def test_only_an_expendable_message_needs_no_confirmation(is_expendable, expected_count):
    testbed = create_pair(loss=0)
    testbed.run_for(5)
    frame_count = testbed.sum_counter("control_frames")
    for _ in range(5):
        testbed.send(1, 0, b"position", TrafficClass.CONTROL, is_expendable=is_expendable)
        testbed.run_for(5)
    assert list_payloads(testbed, 0) == [b"position"] * 5
    assert testbed.sum_counter("control_frames") - frame_count == expected_count


def test_forged_rejection_after_a_forged_acknowledgement_drops_no_message(radio):
    testbed = create_pair(**radio)
    outcomes = iter([SendOutcome.DELIVERED, SendOutcome.REJECTED])
    forge_reports(testbed, 1, lambda _: next(outcomes, None))
    for payload in b"first", b"second":
        testbed.send(1, 0, payload, TrafficClass.CONTROL, key=payload)
        testbed.run_for(0.3)
    testbed.run_for(10)
    assert set(list_payloads(testbed, 0)) == {b"first", b"second"}


def test_forged_acknowledgements_of_a_destroyed_relay_hold_no_route(radio):
    testbed = MeshTestbed(DIAMOND, **radio)
    testbed.run_for(15)
    testbed.send(3, 0, b"opens the link", TrafficClass.FEED)
    (relay,) = (n for n, link in testbed.get_mesh(3)._table.links.items() if link.queue.byte_count)
    testbed.run_for(5)
    testbed.crash_node(relay)
    forge_reports(testbed, 3, lambda s: SendOutcome.DELIVERED if s.recipient == relay else None)
    payloads = {bytes([index]) for index in range(40)}
    for payload in sorted(payloads):
        assert testbed.send(3, 0, payload, TrafficClass.FEED)
        testbed.run_for(1)
    testbed.run_for(5)
    assert set(list_payloads(testbed, 0)) >= payloads


def test_new_frame_with_the_number_of_an_earlier_block_is_delivered():
    testbed = create_pair(loss=0)
    testbed.send(1, 0, b"first", TrafficClass.CONTROL)
    testbed.run_for(0.1)
    peers = testbed.air._units.peers
    peers[1, 0]["block"] = peers[0, 1]["received_block"]  # As after seven unanswered blocks.
    testbed.send(1, 0, b"second", TrafficClass.CONTROL)
    testbed.run_for(10)
    assert list_payloads(testbed, 0) == [b"first", b"second"]


def test_forged_reports_of_every_outcome_drop_no_message(radio):
    testbed, generator = create_pair(**radio), random.Random(1)
    forge_reports(testbed, 1, lambda _: generator.choice([*SendOutcome, *[None] * 9]))
    payloads = [generator.randbytes(600) for _ in range(300)]
    for payload in payloads:
        assert testbed.send(1, 0, payload, TrafficClass.DELTA)
        testbed.run_for(0.2)
    testbed.run_for(30)
    assert set(list_payloads(testbed, 0)) == set(payloads)


@pytest.mark.parametrize("seed", range(2))
def test_expendable_messages_cost_no_other_among_forged_and_replayed_frames(radio, seed):
    """A forged acknowledgement destroys a frame. Half of those arrive later, as do duplicates."""
    testbed, generator = create_pair(seed=seed, **radio), random.Random(seed)

    def choose_outcome(send):
        for _ in range(generator.choice([0, 1, 2])):
            at_s = testbed.now + generator.uniform(0.05, 3)
            testbed.schedule(at_s, testbed.inject_frame, send.recipient, send.frame)
        return SendOutcome.DELIVERED if generator.random() < 0.15 else None

    testbed.run_for(10)
    idle_bytes, payloads = testbed.get_mesh(1).get_memory_bytes(), {False: [], True: []}
    forge_reports(testbed, 1, choose_outcome)
    for _ in range(200):
        is_expendable = generator.random() < 0.5
        payload = generator.randbytes(generator.choice([12, 60, 600]))
        if testbed.send(1, 0, payload, TrafficClass.CONTROL, is_expendable=is_expendable):
            payloads[is_expendable].append(payload)
        testbed.run_for(generator.choice([0, 0.2, 1]))
    testbed.run_for(40)
    delivered = list_payloads(testbed, 0)
    assert len(payloads[False]) > 50
    assert set(payloads[False]) <= set(delivered) <= {*payloads[False], *payloads[True]}
    assert len(delivered) == len(set(delivered))
    assert testbed.get_mesh(1).get_memory_bytes() == idle_bytes
