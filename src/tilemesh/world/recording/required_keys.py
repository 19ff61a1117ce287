"""The refusal of a recording that needs further keys, with their likely values."""

import json
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tilemesh.scenario.errors import ScenarioError


class RequiredKey(NamedTuple):
    name: str
    likely_value: str | float | tuple[float, ...]
    reason: str

    def format_assignment(self) -> str:
        value = self.likely_value
        rounded = value if isinstance(value, str) else (np.round(value, 3) + 0).tolist()
        return f"{self.name} = {json.dumps(rounded)}"


class RequiredKeysError(ScenarioError):
    def __init__(self, keys: Sequence[RequiredKey]) -> None:
        self.keys = tuple(keys)
        by_name = {key.name: key for key in keys}
        lines = [
            *dict.fromkeys(f"{key.reason}; set building.{key.name}." for key in keys),
            "Check these likely values, and add them to [building]:",
            *(key.format_assignment() for key in by_name.values()),
        ]
        super().__init__("\n".join(lines))

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        return type(self), (self.keys,)
