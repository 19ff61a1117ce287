"""Measures a replica's disk: the cost of a commit, the flash, a start, and the damage it survives.

Run `python -m benchmarks.log_storage DIRECTORY`, with a directory on the disk to be measured.
"""

import argparse
import logging
import random
import statistics
import time
import tracemalloc
from pathlib import Path
from tempfile import TemporaryDirectory

from testbed.replication.clients import create_submit
from testbed.replication.cluster import Cluster
from testbed.replication.damage import PAGE_BYTES, FileDisk, find_page_offset
from testbed.replication.fakes import create_plan
from tilemesh.replication.storage import archives, store
from tilemesh.replication.storage.failures import DATABASE_ERRORS

FLASH_BYTES = 2**26


def start_replica(path, use_fsync=False):
    """Return the disk of an isolated replica, and the duration of each call that opened it."""
    cluster = Cluster(create_plan())
    cluster.isolate_replica(1)
    replica, start_s = cluster.replicas[1], time.process_time()
    replica.disk = FileDisk(path, FLASH_BYTES, use_fsync)
    cluster.start_replica(1)
    durations_s = [time.process_time() - start_s]
    while not replica.service._is_open and len(durations_s) < 1000:
        start_s = time.process_time()
        replica.service.poll(replica.service.get_deadline())
        durations_s.append(time.process_time() - start_s)
    return replica.disk, durations_s


def append_entry(disk, index):
    submit = create_submit(9, index, padding_bytes=random.Random(index).choice([20, 60, 60, 400]))
    store.LOG.write(disk.database, 0, index, store.StoredEntry(1, submit))


def create_files(directory, entry_count):
    """Return the content of a stopped replica's files, by name, and the offset of a root page."""
    disk, _ = start_replica(directory / "node.sqlite")
    for index in range(1, entry_count + 1):
        append_entry(disk, index)
        if index % 10 == 0:
            disk.sync()
    offset = find_page_offset(disk.database, "log")
    disk.close()
    return {path.name: path.read_bytes() for path in directory.iterdir()}, offset


def read_written_bytes():
    return int(Path("/proc/self/io").read_text().split()[3])


def measure_commits(directory):
    disk, _ = start_replica(directory / "node.sqlite", use_fsync=True)
    durations_s, start_s, start_bytes = [], time.process_time(), read_written_bytes()
    for index in range(1, 501):
        commit_start_s = time.perf_counter()
        append_entry(disk, index)
        disk.sync()
        durations_s.append(time.perf_counter() - commit_start_s)
    print(
        f"commit of one entry: median {1000 * statistics.median(durations_s):.2f} ms, "
        f"{2 * (time.process_time() - start_s):.2f} ms of CPU, "
        f"{(read_written_bytes() - start_bytes) / 500:.0f} bytes written"
    )


def count_entries(directory, files):
    """Start from `files`, and return the length of the log and the durations of the start."""
    with TemporaryDirectory(dir=directory) as name:
        for file_name, data in files.items():
            Path(name, file_name).write_bytes(data)
        disk, durations_s = start_replica(Path(name, "node.sqlite"))
        try:
            return sum(1 for _ in archives.read_intact_entries(disk.database, 0)), durations_s
        except DATABASE_ERRORS:
            return 0, durations_s
        finally:
            disk.close()


def measure_starts(directory, entry_count):
    files, offset = create_files(directory, entry_count)
    sizes = {name: len(data) for name, data in files.items() if data}
    print(f"{entry_count} entries: {sum(sizes.values())} bytes in {sizes}")
    damaged = bytearray(files["node.sqlite"])
    damaged[offset : offset + PAGE_BYTES] = bytes(PAGE_BYTES)
    for name, case in (("intact", files), ("zeroed root", files | {"node.sqlite": damaged})):
        kept_count, durations_s = count_entries(directory, case)
        tracemalloc.start()
        count_entries(directory, case)
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        print(
            f"  {name}: {kept_count} entries after {sum(durations_s):.2f} s of CPU, longest call "
            f"{max(durations_s):.2f} s, {peak_bytes} bytes of Python memory"
        )


def damage_files(files, choose, kind, count):
    """Every byte of the flash in use is equally likely to be hit."""
    files = {name: bytearray(data) for name, data in files.items()}
    for _ in range(count):
        (data,) = choose.choices(list(files.values()), list(map(len, files.values())))
        offset = choose.randrange(len(data))
        if kind == "flipped bits":
            data[offset] ^= 1 << choose.randrange(8)
        else:
            offset -= offset % PAGE_BYTES
            end = offset + PAGE_BYTES * (16 if kind == "zeroed 64 kB blocks" else 1)
            data[offset:end] = bytes(len(data[offset:end]))
    return files


def measure_damage(directory, entry_count=1000, case_count=100):
    files, _ = create_files(directory, entry_count)
    cases = [("flipped bits", n) for n in (1, 2, 20)] + [("zeroed pages", n) for n in (1, 2, 3, 5)]
    for kind, count in (*cases, ("zeroed 64 kB blocks", 1)):
        choose = random.Random(count)
        damaged = (damage_files(files, choose, kind, count) for _ in range(case_count))
        whole_count = sum(count_entries(directory, case)[0] == entry_count for case in damaged)
        print(f"{kind}, {count}: the whole log in {whole_count} of {case_count} cases")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    logging.disable()
    for measure, *arguments in (
        (measure_commits,),
        (measure_starts, 1000),
        (measure_starts, 100_000),
        (measure_damage,),
    ):
        with TemporaryDirectory(dir=directory) as name:
            measure(Path(name), *arguments)


if __name__ == "__main__":
    main()
