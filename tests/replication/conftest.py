import pytest

from testbed.replication.clients import Client
from testbed.replication.cluster import start_cluster


@pytest.fixture
def cluster():
    """One shard with one tile on three replicas, with a leader."""
    return start_cluster()


@pytest.fixture
def client(cluster):
    return Client(cluster)
