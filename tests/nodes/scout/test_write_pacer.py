"""How a saturated channel spaces a scout's batches."""

from types import SimpleNamespace

import pytest

from tilemesh.nodes.scout.write_pacer import WritePacer
from tilemesh.nodes.scout.write_schedule import Batch, WriteClass


def measure_interval_s(saturation, gain_m2, is_memory_low=False):
    pacer = WritePacer(SimpleNamespace(get_saturation=lambda: saturation))
    batch = Batch(0, WriteClass.FRESH, gain_m2, False, list(range(8)))
    assert pacer.is_due(0, batch, is_memory_low=is_memory_low)
    pacer.record_start(0)
    return next(t for t in range(1200) if pacer.is_due(t, batch, is_memory_low=is_memory_low))


def test_batches_wait_only_on_a_saturated_channel():
    assert measure_interval_s(0, 0) == 0
    assert 0 < measure_interval_s(2, 100) < measure_interval_s(8, 100)


def test_large_gains_and_full_scouts_go_first_and_no_batch_waits_for_ever():
    assert measure_interval_s(10, 200) < measure_interval_s(10, 100) < measure_interval_s(10, 0)
    expected_s = pytest.approx(measure_interval_s(10, 100) / 2, abs=1)
    assert measure_interval_s(10, 100, is_memory_low=True) == expected_s
