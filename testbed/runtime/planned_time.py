"""Launches and ends a planned mission on events, so that a slow start costs it no time."""

import socket
from contextlib import ExitStack, contextmanager
from unittest import mock

from testbed.cli.commands import start_command
from testbed.runtime.fakes import wait_until
from tilemesh.runtime.deployment import air_server, shared_air
from tilemesh.runtime.deployment.air_server import AirReply, AirRequest
from tilemesh.runtime.deployment.node_config import list_addresses, load_config
from tilemesh.runtime.deployment.shared_clock import ClockReading
from tilemesh.runtime.deployment.stream import Stream, wait_for_input
from tilemesh.runtime.processes import supervisor

MANUAL_START_S = 86_400
"""With this `--start-in`, only `launch_mission` starts the mission."""
_LOCKSTEP_TIMEOUT_S = 600
_TIMEOUT_NAMES = {"MAX_LAG_S", "_MAX_WAIT_LAG_S", "SILENCE_TIMEOUT_S"}


@contextmanager
def keep_hosts_in_lockstep():
    """Two hosts that are forked in the block wait for each other, and never skip time."""

    def join_and_synchronize(air, *arguments):
        """A host that joined an air after its first interval would await it for ever."""
        while not (air._remote or any(c.is_awaited for c in air._server._clients.values())):
            air.advance(0.0)
            wait_for_input(())
        synchronize_clock(air, *arguments)

    synchronize_clock = shared_air.SharedAir.synchronize_clock
    with ExitStack() as stack:
        stack.enter_context(
            mock.patch.object(shared_air.SharedAir, "synchronize_clock", join_and_synchronize)
        )
        stack.enter_context(mock.patch.object(supervisor.Supervisor, "_skip_to_clock"))
        for module in (supervisor, shared_air, air_server):
            for name in vars(module).keys() & _TIMEOUT_NAMES:
                stack.enter_context(mock.patch.object(module, name, _LOCKSTEP_TIMEOUT_S))
        yield


def measure_run_time(directory):
    """Return the seconds of sensor frames that the slowest scout has handled.

    Unlike the mission time, it omits what a slow host or driver has skipped.
    """
    plan = directory.read_plan()
    boots = map(directory.read_final_telemetry, plan.list_names(plan.scout_ids))
    frame_count = min(sum(record.counters.sensor_frames for record in records) for records in boots)
    return frame_count / directory.read_scenario().sensor.rate_hz


def wait_for_boots(directory, names, processes=()):
    """Wait until the drivers of `names` have booted. Fail if one of the `Popen` objects ends."""

    def have_booted():
        assert [process.args for process in processes if process.poll() is not None] == []
        return all(map(directory.read_final_telemetry, names))

    wait_until(have_booted)


def wait_for_hosts(config):
    """A host listens on the TCP port of its lowest node once it has loaded its kernels."""

    def is_listening(address):
        with socket.socket() as connection:
            return connection.connect_ex(address) == 0

    addresses = [list_addresses(config)[config.node_hosts.index(n)] for n in set(config.node_hosts)]
    wait_until(lambda: all(map(is_listening, addresses)))


def run_host(directory):
    """Run `tilemesh node` for a plan of one host, from its launch on. Return the output."""
    config_path = directory.path / "configs" / "host-0.json"
    with start_command("node", "--config", config_path, "--no-viewer") as process:
        launch_mission(directory)
        return process.communicate()[0]


def launch_mission(directory, driver_names=(), processes=()):
    wait_for_boots(directory, driver_names, processes)
    skip_to_time(directory, 0.0)


def skip_to_time(directory, mission_s):
    """Tell the tablet's air, as a host that has started would, that it is `mission_s`.

    That host may then end before it answers, so the tablet's telemetry is the confirmation.
    """

    def has_reached_time():
        nonlocal stream
        if stream.is_closed:
            stream = open_stream()
        # It is repeated, since a host that has not started also goes back to another's time.
        stream.send(AirRequest(is_awaited=False, clock=ClockReading(mission_s, True)))
        stream.receive()
        return any(r.t >= max(mission_s, 0.1) for r in directory.read_final_telemetry("tablet"))

    def open_stream():
        stream = Stream(socket.socket(), key, AirReply)
        stream.socket.connect_ex(list_addresses(config)[0])
        return stream

    config, _ = load_config(directory.path / "configs" / "tablet.json")
    key = shared_air.derive_air_key(directory.read_current_plan())
    stream = open_stream()
    wait_until(has_reached_time)
    stream.close()
