import contextlib
import random

import msgspec

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.messages import Message
from tilemesh.replication.wire import decode_message, encode_message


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
