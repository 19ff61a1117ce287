"""Ties ArduCopter's ground station failsafe to this process.

ArduCopter hovers in Guided when the setpoints end. That failsafe lands it, but counts only
heartbeats from the system id of a parameter, and is inactive until the first of them.
"""

from collections.abc import Mapping
from typing import Any, Final

from pymavlink.dialects.v20 import common as mavlink

_ID_PARAMETERS: Final = ("SYSID_MYGCS", "MAV_GCS_SYSID")
"""Each release has one of the two names."""
_ACTION_PARAMETER: Final = "FS_GCS_ENABLE"
_LAND_ACTION: Final = 5


class StationFailsafe:
    def __init__(self, sender: Any, system_id: int, parameters: Mapping[str, float]) -> None:
        """`parameters` gains those that the autopilot sends."""
        self._sender, self._system_id = sender, system_id
        self._parameters = parameters

    @property
    def _station_id(self) -> int | None:
        values = (self._parameters.get(name, 0) for name in _ID_PARAMETERS)
        return next((int(value) for value in values if 1 <= value <= 255), None)

    def describe_problem(self) -> str | None:
        """Return why the drone would not land after the death of this process, if it would not."""
        action = self._parameters.get(_ACTION_PARAMETER)
        if action is None or self._station_id is None:
            name = _ACTION_PARAMETER if action is None else " or ".join(_ID_PARAMETERS)
            return f"has not sent a valid parameter {name}"
        if action != _LAND_ACTION:
            return (
                f"has {_ACTION_PARAMETER} = {action:g}; expected {_LAND_ACTION} (Land), so "
                "that the drone lands if this computer fails"
            )
        return None

    def send_messages(self) -> None:
        """Call this once a second."""
        sender = self._sender
        for name in (*_ID_PARAMETERS, _ACTION_PARAMETER) if self.describe_problem() else ():
            target = self._system_id, mavlink.MAV_COMP_ID_AUTOPILOT1
            sender.param_request_read_send(*target, name.encode(), -1)
        if self._station_id not in (None, self._system_id):
            sender.srcSystem = self._station_id
            kinds = mavlink.MAV_TYPE_ONBOARD_CONTROLLER, mavlink.MAV_AUTOPILOT_INVALID
            sender.heartbeat_send(*kinds, 0, 0, mavlink.MAV_STATE_ACTIVE)
            sender.srcSystem = self._system_id
