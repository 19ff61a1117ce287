"""Scenes and merge orders for views that a recovery restores."""

import pytest

from testbed.model.scenes import create_floor

each_order = pytest.mark.parametrize("is_view_first", [True, False])
GROUND = [create_floor(0.15)]
