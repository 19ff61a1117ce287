"""The format of a tour: the cells of its way, about 2 m apart.

Its first leg stays on the entrance's floor, where the scout matches its pose. Each further leg ends
at a viewpoint.
"""

from typing import Final

import numpy as np

from tilemesh.model.kernel import Records

WAYPOINT: Final = np.dtype([("cell", "<u2", 3), ("is_leg_end", "?")])


def decode_tour(data: bytes) -> Records:
    return np.frombuffer(data, WAYPOINT, len(data) // WAYPOINT.itemsize)
