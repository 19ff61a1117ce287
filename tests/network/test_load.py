"""What a node derives from the load of its radio and of its channels."""

import pytest

from tilemesh.network.load import LoadMeter
from tilemesh.scenario.schema import RadioSection


def measure_load(*, shared_channel, radio_load, channel_load):
    radio = RadioSection(shared_channel=shared_channel).create_spec()
    meter = LoadMeter(0.0, radio)
    for step in range(1, 400):
        meter.record_air_bytes(radio_load * radio.bytes_per_s / 10)
        meter.record_channel_load(step / 10, channel_load)
        meter.update_load(step / 10)
    return meter


@pytest.mark.parametrize(
    ("radio_load", "channel_load", "expected_factor"), [(0.9, 0.25, 1), (0, 0.48, 5), (0, 0.9, 12)]
)
def test_only_a_saturated_channel_stretches_retries(radio_load, channel_load, expected_factor):
    meter = measure_load(shared_channel=True, radio_load=radio_load, channel_load=channel_load)
    assert meter.retry_factor == pytest.approx(expected_factor, rel=0.02)


@pytest.mark.parametrize("shared_channel", [False, True])
def test_a_busy_radio_has_contention_only_on_a_shared_channel(shared_channel):
    meter = measure_load(shared_channel=shared_channel, radio_load=0.5, channel_load=0)
    assert meter.contention == shared_channel


@pytest.mark.parametrize(("channel_count", "expected_saturation"), [(1, 10), (16, 0)])
def test_a_busy_channel_is_saturated_only_without_sessions(channel_count, expected_saturation):
    radio = RadioSection(shared_channel=True, channels=channel_count).create_spec()
    meter = LoadMeter(0.0, radio)
    for step in range(1, 600):
        meter.record_channel_load(step / 10, 0.9)
        meter.update_load(step / 10)
    assert meter.saturation == pytest.approx(expected_saturation, abs=0.01)
    assert (meter.pop_load_level() > 0) == (expected_saturation > 0)
