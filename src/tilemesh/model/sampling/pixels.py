"""The packed depth image that a scout keeps for its votes."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

Pixels = NDArray[np.uint16]
"""Per pixel, its depth code above its sample's direction; 0 if it has no reading."""
DIRECTION_BITS: Final = 3
DIRECTION_MASK: Final = (1 << DIRECTION_BITS) - 1
MAX_DEPTH_CODE: Final = 4096
"""The depth code of the sensor's range."""
OPENING: Final = 6
"""The direction of a pixel whose ray enters a small hole; see `openings`."""
NO_RETURN: Final = 7
"""The direction of a pixel that is free up to the range, or up to an isolated return."""
