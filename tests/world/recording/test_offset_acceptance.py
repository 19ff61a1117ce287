"""A small gain is evidence only for a small time offset."""

from unittest.mock import Mock

import pytest

from tilemesh.world.recording.alignment import _Alignment, _Fit, _is_true_offset


@pytest.mark.parametrize(("offset_s", "expected"), [(0.41, False), (-0.41, False), (0.05, True)])
def test_small_gain_accepts_only_a_small_offset(offset_s, expected):
    """The costs are those of a fit of 0.41 s to noisy poses that lag by 0.2 s."""
    remounted_costs = {0: 0.00703, -offset_s: 0.00849}
    pairs = Mock(
        compute_cost=lambda _: 0.00653,
        refine_alignment=lambda start, _: _Fit(remounted_costs[start.offset_s], start, None),
    )
    fit = _Fit(0.00653, _Alignment(offset_s, None, None, 1), pairs)
    declared = _Fit(0.00799, _Alignment(0, None, None, 1), pairs)
    assert _is_true_offset(fit, declared) == expected
