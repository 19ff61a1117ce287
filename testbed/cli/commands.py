"""Runs the installed `tilemesh` command."""

import subprocess
import sys
from pathlib import Path


def start_command(*arguments):
    command = [Path(sys.executable).with_name("tilemesh"), *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def run_command(*arguments):
    process = start_command(*arguments)
    output, _ = process.communicate()
    return process.returncode, output


TINY_SCENARIO = """
duration_s = 30
drain_s = 0
[building]
floors = 1
width_m = 12
depth_m = 12
stairwells = 1
[swarm]
drones = 5
"""
