"""The refusal of a recording that needs further keys, with their likely values."""

import json
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np


class RequiredKey(NamedTuple):
    name: str
    likely_value: str | float | tuple[float, ...]
    reason: str

    def format_assignment(self) -> str:
        value = self.likely_value
        rounded = value if isinstance(value, str) else (np.round(value, 3) + 0).tolist()
        return f"{self.name} = {json.dumps(rounded)}"


def describe_required_keys(keys: Sequence[RequiredKey]) -> str:
    lines = [
        *(f"{key.reason}; set building.{key.name}." for key in keys),
        "Check these likely values, and add them to [building]:",
        *{key.name: key.format_assignment() for key in keys}.values(),
    ]
    return "\n".join(lines)
