"""Runs the external programs that read exported files."""

import shutil
import subprocess

import pytest


def run_program(name, *arguments):
    if not shutil.which(name):
        pytest.skip(f"needs {name} on PATH")
    return subprocess.run([name, *arguments], capture_output=True, check=True, text=True).stdout
