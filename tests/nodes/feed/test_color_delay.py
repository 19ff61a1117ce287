"""The time until the tablet has colour, on a site that is large for its radios."""

import pytest

from tilemesh.protocol.messages import Quality

SITE = ("building.floors=1", "building.width_m=40", "building.depth_m=40", "building.textures=true")
SWARM = ("swarm.drones=6", "sensor.width=32", "sensor.height=24", "sensor.rate_hz=0.2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="colour waits for all new geometry")
def test_mapped_tiles_have_a_texture_within_ten_minutes(start_swarm):
    """10 kbit/s for 100 tiles is about the share of the tablet's radio that `field` has."""
    radio = "radio.shared_channel=true", "radio.bitrate_kbit_s=10"
    swarm = start_swarm(*SITE, *SWARM, *radio, "duration_s=600")
    swarm.run_for(600)
    latest = {coded.tile: coded for coded in swarm.read_tablet_views()}.values()
    views = [swarm.model.decode_view(coded.data, Quality(coded.quality)) for coded in latest]
    assert sum(bool(view.appearance) for view in views) > len(views) / 3
