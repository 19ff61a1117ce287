"""The flight modes of the supported autopilots, as HEARTBEAT's `custom_mode`."""

from typing import Final, NamedTuple

from pymavlink.dialects.v20 import common as mavlink


class Modes(NamedTuple):
    control_name: str
    control_mode: int
    """In it, the autopilot follows SET_POSITION_TARGET_LOCAL_NED."""
    control_parameter: int
    """Selects that mode, as the second parameter of MAV_CMD_DO_SET_MODE."""
    landing_mode: int
    needs_take_off_command: bool
    """On the ground, it ignores setpoints. That command's altitude is above its home."""
    has_setpoint_failsafe: bool
    """It can land when the setpoints end."""


PX4_MODES: Final = Modes(
    "Offboard",
    6 << 16,
    6,
    4 << 16 | 6 << 24,
    needs_take_off_command=False,
    has_setpoint_failsafe=True,
)
ARDUCOPTER_MODES: Final = Modes(
    "Guided", 4, 4, 9, needs_take_off_command=True, has_setpoint_failsafe=False
)
MODES_BY_AUTOPILOT: Final = {
    mavlink.MAV_AUTOPILOT_PX4: PX4_MODES,
    mavlink.MAV_AUTOPILOT_ARDUPILOTMEGA: ARDUCOPTER_MODES,
}
MULTICOPTER_TYPES: Final = frozenset(
    getattr(mavlink, f"MAV_TYPE_{name}")
    for name in ("QUADROTOR", "COAXIAL", "HEXAROTOR", "OCTOROTOR", "TRICOPTER", "DODECAROTOR")
)
