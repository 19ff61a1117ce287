"""Numba's on-disk cache never serves a kernel that embeds an outdated constant."""

import shutil
import subprocess
import sys
from pathlib import Path

import tilemesh

PROGRAM = """
import numpy as np
from tilemesh.model.field import layout
from tilemesh.model.field import patch_grid
print(patch_grid.sum_weights(np.ones((1, 8), np.uint8), 0), layout.PATCH_COUNT)
"""


def run_program(directory):
    command = [sys.executable, "-B", "-c", PROGRAM]
    return subprocess.check_output(command, cwd=directory, text=True).split()


def test_kernel_is_recompiled_when_a_constant_of_another_module_changes(tmp_path):
    package = tmp_path / "tilemesh"
    ignore = shutil.ignore_patterns("__pycache__", "viewer")
    shutil.copytree(Path(tilemesh.__file__).parent, package, ignore=ignore)
    assert run_program(tmp_path) == ["4", "4"]
    layout = package / "model" / "field" / "layout.py"
    layout.write_text(layout.read_text().replace("PATCH_COUNT: Final = 4", "PATCH_COUNT = 5"))
    assert run_program(tmp_path) == ["5", "5"]
