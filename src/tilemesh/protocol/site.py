"""Where the map's local coordinates lie on the Earth."""

from typing import Annotated, Final

import msgspec
from msgspec import Meta

MIN_LATITUDE_DEG: Final = -80
MAX_LATITUDE_DEG: Final = 84
"""The extent of the UTM zones."""

Latitude = Annotated[float, Meta(ge=MIN_LATITUDE_DEG, le=MAX_LATITUDE_DEG)]
Longitude = Annotated[float, Meta(ge=-180, le=180)]
Height = Annotated[float, Meta(ge=-5000, le=10_000)]


class Site(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    origin: tuple[Latitude, Longitude, Height]
    """The WGS84 latitude and longitude in degrees, and the ellipsoidal height, of (0, 0, 0)."""
    heading_deg: Annotated[float, Meta(ge=-360, le=360)]
    """The bearing of +y, clockwise from true north."""
