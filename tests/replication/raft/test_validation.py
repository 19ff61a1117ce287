import pytest
from msgspec.structs import replace

from testbed.replication.clients import Writer, create_submit
from testbed.replication.cluster import start_cluster
from tilemesh.replication.raft.messages import (
    Append,
    Entry,
    Heartbeat,
    Incarnation,
    PeerState,
    Probe,
    Vote,
    VoteRequest,
)

LAST_TERM = 2**32 - 1


def create_append(log, *entries, configuration=None):
    term, index = log.end
    return Append(0, log.term, 1, index, term, index + 1, 0, configuration, entries)


def create_state(log, **changes):
    return PeerState(0, log.term, replace(log.configuration, **{"sequence": 99} | changes))


MESSAGE_FACTORIES = {
    "last_term": lambda log: Probe(0, LAST_TERM, None),
    "last_term_in_configuration": lambda log: create_state(log, term=LAST_TERM),
    "last_sequence": lambda log: create_state(log, sequence=LAST_TERM),
    "last_term_in_entry": lambda log: create_append(log, Entry(LAST_TERM, None)),
    "later_previous_term": lambda log: replace(create_append(log), previous_term=log.term + 1),
    "later_term_in_heartbeat": lambda log: Heartbeat(0, log.term + 1, 1, 2**31, 0, 0, 0),
    "term_of_entry_0": lambda log: Heartbeat(0, log.term, 0, 1, 0, 0, 0),
    "previous_entry_of_term_0": lambda log: Heartbeat(0, log.term, 1, 0, 0, 0, 0),
    "falling_entry_terms": lambda log: create_append(log, Entry(0, None)),
    "later_sealed_end": lambda log: create_state(log, sealed_end=(log.term + 1, 1)),
    "later_log_end": lambda log: Vote(0, log.term, 0, False, Incarnation(1, 0, 0), (2**31, 1)),
    "later_configuration": lambda log: VoteRequest(0, log.term + 1, 0, False, (2**31, 1)),
    "unknown_shard": lambda log: Probe(2, 1, None),
    "other_sender": lambda log: Probe(0, 1, Incarnation(99, 0, 0)),
    "unknown_tile": lambda log: create_append(log, Entry(log.term, create_submit(9, 1, 2))),
    "tile_of_another_shard": lambda log: create_append(
        log, Entry(log.term, create_submit(9, 1, 1))
    ),
    "member_that_is_no_voter": lambda log: create_append(
        log, configuration=create_state(log, members=(1, 2, 99)).configuration
    ),
    "unknown_silent_voter": lambda log: replace(create_append(log), silent_ids=(99,)),
    "unknown_voter": lambda log: create_state(log, previous_voters=(Incarnation(99, 0, 0),)),
}


@pytest.mark.parametrize("name", MESSAGE_FACTORIES)
def test_impossible_peer_message_is_counted_and_dropped(name):
    cluster = start_cluster(tile_count=2)
    leader, (follower, _) = cluster.find_leader(), cluster.list_followers()
    message = MESSAGE_FACTORIES[name](cluster.get_group(follower).log)
    cluster.send_message(leader, follower, message)
    cluster.run_for(5)
    assert cluster.sum_counter("invalid_messages") == 1
    cluster.crash_replica(leader)
    writer = Writer(cluster)
    cluster.run_until(lambda: {tile for tile, _ in cluster.merges} == {0, 1}, 60)
    assert writer.acknowledged_s
