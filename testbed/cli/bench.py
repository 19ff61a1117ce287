"""Nodes on the hardware API, each in a thread, which take turns in virtual time."""

import dataclasses
import threading

from testbed.cli.drivers import FRAME, ScriptedDriver
from tilemesh.hardware import (
    EVERY_NODE,
    FlightPhase,
    Reception,
    Send,
    SendOutcome,
    SendReport,
    run_node,
)

INTERVAL_S = 0.1
WALL_FRAME = dataclasses.replace(FRAME, depth=FRAME.depth * 0.75)


class PowerCut(BaseException):
    pass


class BenchDriver(ScriptedDriver):
    """Its radio loses nothing while `is_in_range`. Its clock is `offset_s` ahead of the bench's."""

    def __init__(self, bench, node_id, offset_s, phase):
        super().__init__(frame=WALL_FRAME, phase=phase, has_autopilot=True)
        self.bench, self.node_id, self.offset_s = bench, node_id, offset_s
        self.events, self.error = [], None
        self.is_in_range = self.is_running = self.has_power = self.has_sensor = True
        self.turn = threading.Semaphore(0)
        self._frame_at = 0.0

    def get_time(self):
        return self.bench.now + self.offset_s

    def read_sensor(self):
        if self.bench.now < self._frame_at or not self.has_sensor:
            return None
        self._frame_at = self.bench.now + 0.5
        return self.frame

    def exchange_radio(self, commands):
        for send in (command for command in commands if isinstance(command, Send)):
            receivers = [
                other
                for other in self.bench.drivers.values()
                if other is not self and send.recipient in (EVERY_NODE, other.node_id)
                if other.is_running and other.is_in_range and self.is_in_range
            ]
            for other in receivers:
                other.events.append(Reception(send.frame, other.get_time(), 5.0))
            is_sent = receivers or send.recipient == EVERY_NODE
            outcome = SendOutcome.DELIVERED if is_sent else SendOutcome.UNANSWERED
            self.events.append(SendReport(send.token, outcome, 1, 5.0))
        self.bench.turn.release()
        self.turn.acquire()
        if not self.has_power:
            raise PowerCut
        events, self.events = self.events, []
        return events


class Bench:
    def __init__(self, directory):
        self.directory, self.plan, self.now = directory, directory.read_plan(), 0.0
        self.names = [self.plan.get_node_name(n) for n in range(self.plan.drone_count + 1)]
        self.drivers, self.turn = {}, threading.Semaphore(0)

    def start_node(self, name, clock_s=None, phase=None, directory=None, **options):
        """`clock_s` is what the driver's clock shows now; by default, the bench's time."""
        directory = directory or self.directory
        plan = directory.read_current_plan()

        def run_driver():
            try:
                run_node(directory.path, name, driver, **options)
            except (PowerCut, Exception) as error:
                driver.error = error
            driver.is_running = False
            self.turn.release()

        if phase is None:
            phase = FlightPhase.FLYING if name.startswith("scout") else FlightPhase.LANDED
        offset_s = 0.0 if clock_s is None else clock_s - self.now
        node_id = plan.list_names(plan.node_ids).index(name)
        self.drivers[name] = driver = BenchDriver(self, node_id, offset_s, phase)
        driver.has_sensor = node_id in plan.scout_ids
        threading.Thread(target=run_driver, daemon=True).start()
        self.turn.acquire()
        return driver

    def start_drones(self, **options):
        for name in self.names[1:]:
            self.start_node(name, **options)

    def stop_nodes(self, *names):
        for name in names or list(self.drivers):
            (driver := self.drivers.pop(name)).has_power = False
            self._give_turn(driver)

    def run_for(self, duration_s):
        """Raise what a node raises."""
        for _ in range(round(duration_s / INTERVAL_S)):
            self.now += INTERVAL_S
            for name, driver in list(self.drivers.items()):
                self._give_turn(driver)
                if driver.error:
                    del self.drivers[name]
                    raise driver.error

    def read_time(self, name):
        """Return the mission time of the node's last telemetry, which is up to 2 s old."""
        return self.directory.read_final_telemetry(name)[-1].t

    def _give_turn(self, driver):
        if driver.is_running:
            driver.turn.release()
            self.turn.acquire()
