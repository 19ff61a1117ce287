"""What a replica takes the tablets to have archived."""

from msgspec.structs import replace

from testbed.replication.clients import Client, create_submit
from testbed.replication.cluster import Cluster
from testbed.replication.fakes import create_plan
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.archive.messages import LOG_START, ArchiveRequest, LogPosition

RADIO_TIME_S = 2000


def test_archived_entry_that_a_later_leader_replaces_does_not_count():
    cluster = Cluster(replace(create_plan(), radio_time_s=RADIO_TIME_S)).start_all()
    cluster.run_until(cluster.is_healed, 60)
    client, old_leader = Client(cluster), cluster.find_leader()
    cluster.cut_links = {(old_leader, n) for n in cluster.replicas}
    for sequence in range(3):
        client.send_request(old_leader, create_submit(client.node_id, 90 + sequence), wait_s=0.1)
    shard = cluster.replicas[old_leader].service._shards[0]
    end, server = LogPosition(*shard.log.end), shard.archive_server
    assert end.index > shard.log.commit_index
    server.handle_request(cluster.now, TABLET_ID, ArchiveRequest(0, 1, end, LOG_START, True))
    assert server.awaits_archive(end.index)

    cluster.isolate_replica(old_leader)
    cluster.run_until(lambda: cluster.find_leader() not in (None, old_leader), 120)
    client.write_versions(3)
    cluster.cut_links.clear()
    cluster.run_until(lambda: shard.log.commit_index >= end.index, 120)
    assert server.awaits_archive(end.index)
    assert not server.has_entry(end.index)
