"""Damages a replica's database and restarts the replica from it."""

from unittest import mock

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster
from testbed.replication.fakes import FakeDisk, FakeState, zero_redo_log
from tilemesh.replication.storage import store
from tilemesh.runtime.disk import SqliteDisk, get_redo_path

PAGE_BYTES = 4096


class FileDisk(SqliteDisk):
    drop_unsynced = FakeDisk.drop_unsynced

    def on_sync(self):
        """The cluster replaces it."""

    def sync(self):
        super().sync()
        self.on_sync()


def restart_from_file(cluster, node_id, path, image, flash_bytes=None, redo_image=b""):
    path.write_bytes(image)
    get_redo_path(path).write_bytes(redo_image)
    cluster.replace_disk(node_id)
    cluster.replicas[node_id].disk = FileDisk(path, flash_bytes, use_fsync=False)
    cluster.start_all()


def find_page_offset(database, name):
    query = "SELECT rootpage FROM sqlite_schema WHERE name = ?"
    return PAGE_BYTES * (database.execute(query, (name,)).fetchone()[0] - 1)


def count_deltas(database):
    return len(list(store.read_log(database, 0))) if store.is_initialized(database) else 0


def write_long_log():
    cluster = start_cluster(max_base_age=16)
    Writer(cluster, padding_bytes=1000)
    cluster.run_until(lambda: len(cluster.merges) > 200, 400)
    cluster.filter_message = lambda source, destination, message: source in cluster.replicas
    cluster.run_for(5)
    return cluster, cluster.list_followers()[0]


def restart_with_damaged_page(cluster, node_id, path, name, used_share):
    disk = cluster.replicas[node_id].disk
    image = bytearray(disk.create_image())
    image[find_page_offset(disk.database, name)] = 0
    redo_image = disk.create_redo_image()
    flash_bytes = int((len(image) + len(redo_image)) / used_share)
    restart_from_file(cluster, node_id, path, image, flash_bytes, redo_image)


TABLE_DAMAGES = {
    "changed": "UPDATE {0} SET record = x'00' || record WHERE rowid = (SELECT min(rowid) FROM {0})",
    "missing": "DELETE FROM {0} WHERE rowid = (SELECT max(rowid) FROM {0})",
}


class SmallFileDisk(FileDisk):
    def __init__(self, path):
        super().__init__(path, 2**20, use_fsync=False)


def damage_table(disk, table, damage="changed"):
    if table == "log":  # Otherwise the replica rebuilds the entry by itself.
        zero_redo_log(disk)
    disk.database.execute(TABLE_DAMAGES[damage].format(table))
    disk.sync()


def assert_all_replicas_are_intact(cluster, version):
    cluster.run_for(8)
    cluster.run_until(cluster.is_healthy, 20)
    databases = [replica.disk.database for replica in cluster.replicas.values()]
    for database in databases:
        assert len(list(store.read_log(database, 0))) == version
        with mock.patch.object(store, "TileState", FakeState):
            (tile,) = store.read_tiles(database)
        assert tile.data == cluster.merges[0, version].state.to_bytes()


DAMAGES = {
    "record": "UPDATE log SET record = x'00' || record",
    "key": "UPDATE log SET log_index = log_index + 4096",
    "row": "DELETE FROM log",
}


def damage_entry(disk, index, damage="record"):
    disk.database.execute(f"{DAMAGES[damage]} WHERE shard = 0 AND log_index = ?", (index,))
    disk.sync()
