"""Runs the sweep command."""

from tilemesh.evaluation.sweeps.plan import plan_sweep
from tilemesh.evaluation.sweeps.sweep import Sweep, SweepOptions

OPTIONS = SweepOptions("simulate", stop_when_usable=False)


def run_sweep(directory, run_mission, *settings, source="demo", seed_count=1):
    sweep = Sweep(plan_sweep(source, settings, seed_count), directory, OPTIONS, run_mission)
    list(sweep.run_missions(1))
    return sweep.list_results()
