"""Compares each shard's log with a deflated, exact snapshot that could replace it in a repair.

python benchmarks/snapshot_size.py RUN_DIRECTORY REPLICA_NAME

A snapshot needs each tile's state, and its recent versions, on which later deltas may be based.
"""

import sys
import zlib
from contextlib import closing

import msgspec

from tilemesh.replication.storage import store
from tilemesh.runtime.run_directory import RunDirectory


def main(path, name):
    with closing(RunDirectory(path).open_database(name)) as database:
        states = {stored.tile: stored.data for stored in store.read_tiles(database)}
        for shard in store.list_shards(database):
            submits = [delta.submit for delta in store.read_log(database, shard)]
            tiles = {submit.tile for submit in submits} & states.keys()
            state_bytes = sum(len(zlib.compress(states[tile], 9)) for tile in tiles)
            histories = ([r.difference for _, r in store.TILES.scan(database, t)] for t in tiles)
            history_bytes = sum(len(zlib.compress(b"".join(each), 9)) for each in histories)
            print(
                f"shard {shard}: {len(tiles)} tiles, {len(submits)} deltas, "
                f"log {len(msgspec.msgpack.encode(submits)):,} B, states {state_bytes:,} B, "
                f"recent versions {history_bytes:,} B"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
