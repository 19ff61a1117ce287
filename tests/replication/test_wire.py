import contextlib
import random

import msgspec

from tests.replication.clients import Writer, create_submit
from tests.replication.cluster import start_cluster
from tilemesh.protocol.messages import DeltaId, Message
from tilemesh.replication.raft.messages import Append, Entry
from tilemesh.replication.wire import compact_append, decode_message, encode_message, expand_append


def test_mutated_messages_decode_or_raise_decode_error():
    cluster, messages = start_cluster(), {}
    cluster.filter_message = lambda _, __, m: messages.setdefault(type(m), m)
    Writer(cluster)
    cluster.run_for(5)
    cluster.crash_replica(cluster.find_leader())
    cluster.start_all().run_for(10)
    assert len(messages) >= 11
    choose = random.Random(1)
    for message in messages.values():
        payload = encode_message(message)
        assert decode_message(payload) == message
        for _ in range(1000):
            mutated = bytearray(payload)
            mutated[choose.randrange(len(mutated))] = choose.randrange(256)
            with contextlib.suppress(msgspec.DecodeError):
                size = choose.choice([len(mutated), choose.randrange(len(mutated))])
                assert isinstance(decode_message(bytes(mutated[:size])), Message)


def test_compact_entries_are_shorter_and_expand_to_the_originals():
    def create_entry(scout, boot_id, sequence, model_hash=2**32 - 1):
        delta_id = DeltaId(scout, boot_id, sequence)
        submit = create_submit(scout, sequence)
        return Entry(1, msgspec.structs.replace(submit, delta_id=delta_id, model_hash=model_hash))

    repeated = [create_entry(10 + n % 2, 2**31 + n % 2, 5000 + n) for n in range(10)]
    restarted, other_model = create_entry(10, 7, 0), create_entry(11, 2**31 + 1, 5, model_hash=3)
    entries = (Entry(1, None), *repeated, restarted, other_model, Entry(2, None), repeated[0])
    append = Append(0, 2, 1, 0, 0, 0, 0, None, entries)
    payload = encode_message(compact_append(append))
    assert expand_append(decode_message(payload)) == append
    assert len(payload) <= len(encode_message(append)) - 8 * 10
