"""Writes continuously, and records which replicas hold each acknowledged delta."""

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.messages import Outcome, Status


def record_holders(cluster):
    """Return a list that gets the replicas which hold each delta as it is acknowledged."""
    holders, filter_message = [], cluster.filter_message

    def observe_message(source, destination, message):
        if isinstance(message, Outcome) and message.status == Status.APPLIED:
            replicas = cluster.replicas
            holders.append({n for n in replicas if cluster._has_delta(n, 0, message.delta_id)})
        return filter_message(source, destination, message)

    cluster.filter_message = observe_message
    return holders


def wait_for_acknowledgement(cluster, writer, timeout_s=30):
    start_s = cluster.now + 1
    cluster.run_until(lambda: any(t > start_s for t in writer.acknowledged_s[-1:]), timeout_s)


def start_writing(replica_count, **options):
    cluster = start_cluster(replica_count, **options)
    writer = Writer(cluster)
    cluster.run_for(20)
    return cluster, writer
