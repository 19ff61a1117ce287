"""Two sorties on four hosts on loopback, whose power is cut, as docs/deployment.md describes."""

import json
import random
import shutil
import signal
import subprocess
import time
from contextlib import suppress

from testbed.independent.incident_scenarios import RADIO_TIME_S, create_handover_scenario
from testbed.independent.observations import TILEMESH_EXECUTABLE

HOST_COUNT, PORTS_PER_HOST = 4, 16
_START_DELAY_S, _POLL_INTERVAL_S, _SORTIE_TIMEOUT_S = 20, 0.2, 600


def create_hosts_scenario(seed):
    scenario = create_handover_scenario(seed)
    swarm = scenario["swarm"] | {"drones": 11, "replicas": 8}
    return scenario | {"name": f"hosts-{seed}", "swarm": swarm, "sorties": [], "faults": []}


class Hosts:
    def __init__(self, run_directory, log, port):
        """`port` is that of tablet 0's page. The hosts have the ports from `PORTS_PER_HOST` on."""
        self._run_directory, self._log, self._port = run_directory, log, port
        self._parent = run_directory.with_suffix(".hosts")
        self._directories = [self._parent / f"host-{index}" for index in range(HOST_COUNT)]
        self._processes = {}

    def fly_incident(self, scenario_path, seed):
        """It flies in real time, since a host's start takes wall time."""
        rng, plan_path = random.Random(f"hosts {seed}"), self._parent / "plan"
        ports = (self._port + PORTS_PER_HOST * (1 + index) for index in range(HOST_COUNT))
        self._parent.mkdir()
        (hosts_path := self._parent / "hosts.txt").write_text(
            "".join(f"127.0.0.1:{port}\n" for port in ports)
        )
        options = "--hosts", hosts_path, "--start-in", _START_DELAY_S
        self._run_command("plan", scenario_path, "--output", plan_path, *options)
        for directory in self._directories:
            shutil.copytree(plan_path, directory)
        self._fly_sortie(rng, 0)

        (source, *others), sortie_path = self._directories, self._parent / "sortie"
        options = "--drones", 11, "--replicas", 8, "--number", 1, "--start-in", _START_DELAY_S
        self._run_command("sortie", source, "--output", sortie_path, *options)
        for directory in others:
            self._run_command("sortie", directory, "--from", sortie_path)
        plan = json.loads((source / "sorties" / "plan-1.json").read_text())
        self._fly_sortie(rng, plan["sortie"]["start_s"])
        self._run_command("collect", *self._directories, "--output", self._run_directory)

    def _fly_sortie(self, rng, start_s):
        """Cut the power of one host, and later of one, two or all."""
        try:
            for first_s, host_count in ((25, 1), (50, rng.choice((1, 2, HOST_COUNT)))):
                self._run_until(start_s + first_s + rng.uniform(0, 10))
                for index in rng.sample(range(HOST_COUNT), host_count):
                    self._processes[index].kill()
                time.sleep(rng.uniform(0, 3))
            self._run_until(start_s + RADIO_TIME_S + 15)
        finally:
            for process in self._processes.values():
                process.send_signal(signal.SIGINT)
            for process in self._processes.values():
                process.wait()

    def _run_until(self, end_s):
        """Start each host that is down. One refuses that while its killed nodes are exiting."""
        deadline_s = time.monotonic() + _SORTIE_TIMEOUT_S
        while self._read_mission_time() < end_s:
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the hosts did not reach {end_s:.0f} s; see {self._log.name}")
            for index, directory in enumerate(self._directories):
                if index not in self._processes or self._processes[index].poll() is not None:
                    config_path = directory / "configs" / f"host-{index}.json"
                    self._processes[index] = self._start_command(
                        "node", "--config", config_path, "--port", self._port
                    )
            time.sleep(_POLL_INTERVAL_S)

    def _read_mission_time(self):
        with suppress(OSError, ValueError, IndexError):
            lines = (self._directories[0] / "telemetry" / "tablet.jsonl").read_text().splitlines()
            return json.loads(lines[-1])["t"]
        return 0

    def _start_command(self, *arguments):
        command = [TILEMESH_EXECUTABLE, *map(str, arguments)]
        return subprocess.Popen(command, stdout=self._log, stderr=self._log)

    def _run_command(self, *arguments):
        if (exit_code := self._start_command(*arguments).wait()) not in (0, 1):
            raise ValueError(
                f"tilemesh {arguments[0]} exited with {exit_code}; see {self._log.name}"
            )
