"""The old disks of a replica and of the tablet, beside a silent replica with a later delta."""

import pytest

from testbed.replication.clients import Client
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import remove_epoch


def get_version(cluster):
    return cluster.replicas[cluster.find_leader()].service._tiles.versions[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both disks look like restarts")
def test_delta_that_only_a_silent_replica_holds_is_restored():
    old_id, outdated_id, holder_id = 1, 2, 3
    cluster = start_cluster(3, has_tablet=True)
    client = Client(cluster)
    client.write_versions(2)
    cluster.run_for(30)
    disks = {n: cluster.nodes[n].disk for n in (old_id, TABLET_ID)}
    images = {n: (disk.create_image(), disk.create_redo_image()) for n, disk in disks.items()}
    cluster.isolate_replica(outdated_id)
    cluster.run_for(60)
    assert client.write_delta(50, base_version=2).version == 3

    cluster.recovered_shards.add(0)  # Only the final state counts.
    cluster.crash_replica(holder_id)
    for node_id, image in images.items():
        cluster.replace_disk(node_id, *image)
        cluster.start_replica(node_id)
    cluster.cut_links.clear()
    cluster.run_for(80)
    cluster.start_all().run_for(90)
    assert remove_epoch(get_version(cluster)) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a power cut")
def test_version_is_not_used_again_after_every_disk_is_restored():
    cluster = start_cluster(3)
    client = Client(cluster)
    client.write_versions(2)
    disks = {node_id: node.disk for node_id, node in cluster.nodes.items()}
    images = {n: (disk.create_image(), disk.create_redo_image()) for n, disk in disks.items()}
    lost_version = client.write_delta(50, base_version=2).version

    cluster.recovered_shards.add(0)
    for node_id, image in images.items():
        cluster.replace_disk(node_id, *image)
    cluster.start_all().run_for(30)
    assert client.write_delta(51, base_version=get_version(cluster)).version > lost_version
