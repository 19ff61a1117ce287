import pytest

RADIOS = {
    "own_budgets": {},
    "16_channels": {"shared_channel": True, "channels": 16},
    "1_channel": {"shared_channel": True},
}


@pytest.fixture(params=RADIOS)
def radio(request):
    return RADIOS[request.param]
