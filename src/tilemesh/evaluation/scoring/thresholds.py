"""The limits that define a usable and a detailed map. docs/scoring.md explains each one."""

from typing import Final

TOLERANCE_M: Final = 0.15
FINE_TOLERANCE_M: Final = 0.10
"""For the F-score only."""
SAMPLE_INTERVAL_S: Final = 5.0
STOP_AFTER_USABLE_S: Final = 30.0

MIN_SURFACE_SCORE: Final = 0.90
MIN_DETAIL_SCORE: Final = 0.85
DETAIL_MARGIN_M: Final = 0.5
MIN_FLOOR_SHARE: Final = 0.02

MIN_HOLE_SIZE_M: Final = 0.5
MIN_OPEN_HOLE_SHARE: Final = 0.90

CELL_SURFACE_DEPTH_M: Final = 0.1
MAX_FALSE_FREE_SHARE: Final = 0.01
MIN_FREE_RECALL: Final = 0.80

FLAT_COLOR_CELL_M: Final = 0.5
MIN_COLOR_GAIN_DB: Final = 1.5
MIN_READ_CELL_COUNT: Final = 15
MIN_TARGET_READ_SHARE: Final = 0.90

MIN_REFERENCE_COVERAGE: Final = 0.90
MIN_FINAL_RECALL: Final = 0.97
MIN_BACKLOG_RECALL: Final = 0.95
