"""The error of a device."""

from tilemesh.scenario.errors import ScenarioError


class DeviceError(ScenarioError):
    """A device is silent or wrong. The message starts with its key in the devices file."""
