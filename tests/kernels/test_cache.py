"""A cached kernel is reused until something that it embeds changes, and no longer."""

import importlib
import os
import re
import sys
from pathlib import Path

import pytest

import tilemesh
from tilemesh.kernels.cache import MAX_UNUSED_S

SOURCES = {
    "constants": """
from enum import IntEnum
from typing import NamedTuple
import numpy as np
from tilemesh.kernels import compile_kernel
SCALAR = 1
ATTRIBUTE = 1
UNUSED = 1
TABLE = np.ones(5000, np.int64)
TABLE[2500] = 1
class Kind(IntEnum):
    MEMBER = 1
class Pair(NamedTuple):
    first: int; second: int
@compile_kernel
def get_scalar(offset=0):
    return SCALAR + offset
@compile_kernel(inline=True)
def get_one():
    return 1
""",
    "caller": """
from tilemesh.kernels import compile_kernel
from tilemesh import sample_constants
from tilemesh.sample_constants import TABLE, Kind, get_one, get_scalar
@compile_kernel
def add_all(pair):
    total = get_scalar() + get_one() + TABLE[2500] + Kind.MEMBER.value
    return total + sample_constants.ATTRIBUTE + pair.first
""",
}


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setattr(tilemesh, "__path__", [*tilemesh.__path__, str(tmp_path)])
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setattr("tilemesh.kernels.cache._CACHES", [])
    for name, source in SOURCES.items():
        (tmp_path / f"sample_{name}.py").write_text(source)
    return tmp_path


def import_kernel():
    """Import the sample modules afresh, as a new process would."""
    modules = []
    for name in SOURCES:
        sys.modules.pop(f"tilemesh.sample_{name}", None)
        modules.append(importlib.import_module(f"tilemesh.sample_{name}"))
    return modules[1].add_all, modules[0]


def call_kernel():
    kernel, constants = import_kernel()
    result = kernel(constants.Pair(first=1, second=2))
    return result, bool(kernel.stats.cache_hits), list(Path(kernel.stats.cache_path).glob("*.nb?"))


def edit_constants(directory, old, new):
    assert old in SOURCES["constants"]
    (directory / "sample_constants.py").write_text(SOURCES["constants"].replace(old, new))


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("SCALAR = 1", "SCALAR = 2"),
        ("ATTRIBUTE = 1", "ATTRIBUTE = 2"),
        ("TABLE[2500] = 1", "TABLE[2500] = 2"),
        ("MEMBER = 1", "MEMBER = 2"),
        ("offset=0", "offset=1"),
        ("return 1", "return 2"),
    ],
)
def test_edit_of_an_embedded_value_recompiles_and_replaces_the_files(directory, old, new):
    result, _, files = call_kernel()
    edit_constants(directory, old, new)
    new_result, is_hit, new_files = call_kernel()
    assert (result, new_result, is_hit) == (6, 7, False)
    assert len([path for path in new_files if "add_all" in path.name]) == 1
    assert len(new_files) == len(files) or "offset" in old


def test_reordered_fields_of_an_argument_recompile(directory):
    call_kernel()
    edit_constants(directory, "first: int; second: int", "second: int; first: int")
    assert call_kernel()[:2] == (6, False)


def test_unrelated_edit_keeps_the_cached_kernel(directory):
    call_kernel()
    edit_constants(directory, "UNUSED = 1", "# Moves the lines below.\nUNUSED = 2")
    assert call_kernel()[:2] == (6, True)


def test_constant_reassigned_after_its_digest_was_taken_is_not_cached(directory):
    call_kernel()
    kernel, constants = import_kernel()
    kernel(constants.Pair(1, 2))
    constants.ATTRIBUTE = 2
    assert kernel(constants.Pair(1.0, 2.0)) == 7
    kernel, constants = import_kernel()
    assert kernel(constants.Pair(1.0, 2.0)) == 6


def test_truncated_file_is_recompiled_and_an_unused_one_is_removed(directory):
    files = call_kernel()[2]
    for path in files:
        path.write_bytes(path.read_bytes()[:100])
    unused = files[0].with_name("deleted.kernel.0.0.nbc")
    unused.touch()
    os.utime(unused, (0, unused.stat().st_mtime - MAX_UNUSED_S - 1))
    result, is_hit, new_files = call_kernel()
    assert (result, is_hit, sorted(new_files)) == (6, False, sorted(files))


def test_damaged_machine_code_is_recompiled(directory):
    for path in call_kernel()[2]:
        content = bytearray(path.read_bytes())
        content[content.index(b"\x7fELF") + 12] ^= 1  # Padding, so that loading it cannot crash.
        path.write_bytes(content)
    assert call_kernel()[:2] == (6, False)
    assert call_kernel()[:2] == (6, True)


def test_no_module_bypasses_compile_kernel(pytestconfig):
    pattern = re.compile(r"\b(njit|jit|jitclass|cfunc|guvectorize)\b|numba.*\bvectorize\b")
    paths = [
        path.relative_to(pytestconfig.rootpath).as_posix()
        for name in ("src", "benchmarks", "experiments", "testbed")
        for path in (pytestconfig.rootpath / name).rglob("*.py")
        if pattern.search(path.read_text())
    ]
    assert set(paths) == {"src/tilemesh/kernels/compiler.py"}
