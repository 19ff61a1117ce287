"""Expands `KEY=A,B,C` settings into the scenarios of a sweep, all validated before any flies."""

import hashlib
import itertools
import math
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

from tilemesh.evaluation.extensions import check_extensions
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.scenario.schema import Scenario

MAX_RUN_COUNT: Final = 10_000
_MAX_NAME_LENGTH: Final = 120
_VALUE_TOKEN: Final = re.compile(r""""(?:\\.|[^"\\])*"|'[^']*'|.""", re.DOTALL)


class SweepRun(NamedTuple):
    name: str
    """A directory name that depends only on the values that vary, and on the seed."""
    values: dict[str, str]
    scenario: Scenario


def plan_sweep(source: str | Path, settings: Sequence[str], seed_count: int) -> list[SweepRun]:
    """Return every run, all combinations of the first seed first."""
    axes: dict[str, list[str]] = {}
    for setting in settings:
        key, _, text = map(str.strip, setting.partition("="))
        values = split_values(text)
        if not key or not all(values):
            raise ScenarioError(f"--set {setting}: expected KEY=A,B,C, such as radio.loss=0.1,0.3")
        if key in axes or len(set(values)) < len(values):
            raise ScenarioError(f"--set {setting}: a key or a value is given twice")
        axes[key] = values
    if len(axes.get("seed", ())) > 1 and seed_count > 1:
        raise ScenarioError("--set seed with several values cannot be combined with --seeds")
    run_count = seed_count * math.prod(map(len, axes.values()))
    if run_count > MAX_RUN_COUNT:
        raise ScenarioError(f"the sweep has {run_count:,} runs; the limit is {MAX_RUN_COUNT:,}")
    runs = []
    for offset, combination in itertools.product(
        range(seed_count), itertools.product(*axes.values())
    ):
        run_values = dict(zip(axes, combination, strict=True))
        overrides = [f"{key}={value}" for key, value in run_values.items()]
        seed = load_scenario(source, overrides).seed + offset
        run_values.pop("seed", None)
        scenario = load_scenario(source, overrides, seed)
        check_extensions(scenario)
        varying = {key: value for key, value in run_values.items() if len(axes[key]) > 1}
        runs.append(SweepRun(_create_name({**varying, "seed": str(seed)}), run_values, scenario))
    return runs


def split_values(text: str) -> list[str]:
    """Split at commas that are outside brackets, braces and quotes."""
    values, depth = [""], 0
    for token in _VALUE_TOKEN.findall(text):
        depth += (token in ("[", "{")) - (token in ("]", "}"))
        if token == "," and depth == 0:
            values.append("")
        else:
            values[-1] += token
    return [value.strip() for value in values]


def _create_name(values: dict[str, str]) -> str:
    name = ",".join(f"{key}={value}" for key, value in values.items())
    safe_name = re.sub(r"[^A-Za-z0-9_.,=-]", "_", name)[:_MAX_NAME_LENGTH]
    suffix = hashlib.blake2s(name.encode(errors="surrogatepass"), digest_size=4).hexdigest()
    return name if safe_name == name else f"{safe_name}-{suffix}"
