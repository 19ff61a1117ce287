"""Hosts that share one air server."""

import os
import signal
from contextlib import suppress
from itertools import permutations

from testbed.runtime.fakes import (
    FinishedRun,
    create_hosts,
    create_options,
    create_sender,
    create_world,
    wait_until,
)
from tilemesh.hardware import EVERY_NODE, Send
from tilemesh.runtime.deployment.deployment import plan_deployment, run_config
from tilemesh.runtime.deployment.host_time import read_host_time
from tilemesh.runtime.deployment.stream import Stream
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.processes.process_tools import fork_process
from tilemesh.runtime.processes.warm_up import warm_kernels

POSITIONS = [(1.0 + node_id, 6.0, 1.5) for node_id in range(7)]


class Talker(create_sender(EVERY_NODE, 0, interval_s=0.1, frame_bytes=40)):
    """Broadcasts, sends to the next node, and fills its transceiver with frames that none hears."""

    def __init__(self, node_id, plan, platform, now):
        super().__init__(node_id, plan, platform, now)
        platform.record_event("process", 0, group_id=os.getpgrp())
        platform.tune_radio(1)
        platform.reset_radio_peer((node_id - 1) % 7, True)

    def pop_transmission(self, now):
        if (send := super().pop_transmission(now)) is None:
            return Send(0, (self.node_id + 2) % 7, bytes(8), 1)
        if send.recipient == EVERY_NODE:
            return Send(send.token, EVERY_NODE, send.frame, 2)
        return Send(send.token, (self.node_id + 1) % 7, bytes([100 + self.node_id]).ljust(100), 2)

    def get_deadline(self):
        return self.next_s


class Hosts:
    def __init__(self, path):
        radio = {"shared_channel": True, "channels": 2}
        self._world = world = create_world(600, radio=radio, positions=POSITIONS)
        self._options = create_options(dict.fromkeys(range(7), Talker), speed=1)
        warm_kernels(Mission(world, world.create_mission_plan(b""), path, self._options))
        self.config = plan_deployment(world, create_hosts(3), path / "plan", 1, self._options)
        self.run, self.cut_path = FinishedRun(path / "plan"), path / "cut"
        self.process_ids = {}

    def get_time(self):
        """Hosts that are late for the planned launch postpone it, and may later skip forward."""
        return max(read_host_time(self.run, speed=1), self.read_last_frame_time(range(7)))

    def read_last_frame_time(self, node_ids):
        events = (event for node_id in node_ids for event in self.run.list_events(node_id, "frame"))
        return max((event["t"] for event in events), default=0)

    def start_host(self, index):
        def run_host():
            for name in ("receive", "_flush"):
                setattr(Stream, name, wrap_method(getattr(Stream, name)))
            with suppress(RuntimeError):  # The test kills the supervisor.
                run_config(path, self._world, self._options)

        def wrap_method(method):
            is_cut = self.cut_path.with_suffix(f".{index}").exists
            return lambda stream: [] if is_cut() else method(stream)

        path = self.run.path / "configs" / f"host-{index}.json"
        self.process_ids[index] = fork_process(run_host)

    def signal_host(self, index, signal_number):
        event = self.run.list_events(self.config.node_hosts.index(index), "process")[-1]
        os.killpg(event["group_id"], signal_number)

    def stop_host(self, index):
        self.signal_host(index, signal.SIGKILL)
        os.waitpid(self.process_ids.pop(index), 0)

    def wait_for_frames(self, node_ids, since_s):
        """Wait until each node has every other's broadcast, and its predecessor's frame."""

        def is_complete():
            pairs = {
                (record["tile"], node_id)
                for node_id in node_ids
                for record in self.run.list_events(node_id, "frame")
                if record["t"] > since_s
            }
            return expected <= pairs

        expected = set(permutations(node_ids, 2))
        expected |= {(100 + a, b) for a, b in expected if (a + 1) % 7 == b}
        wait_until(is_complete)

    def close(self):
        for index in list(self.process_ids):
            self.stop_host(index)
