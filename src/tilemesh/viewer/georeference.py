"""Converts local positions to WGS84 and UTM, and finds that conversion from two known points."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Final, Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyproj import CRS, Geod, Transformer

from tilemesh.protocol.site import Site

MIN_BASELINE_M: Final = 5.0
_MAX_MISMATCH_M: Final = 3.0
_MAX_MISMATCH_FRACTION: Final = 0.15
_UTM_ZONE_DEG: Final = 6
_ELLIPSOID: Final = Geod(ellps="WGS84")


class KnownPoint(NamedTuple):
    x_m: float
    y_m: float
    latitude_deg: float
    longitude_deg: float


@dataclass(frozen=True)
class Georeference:
    latitude_deg: float
    longitude_deg: float
    height_m: float | None
    """Of the local (0, 0, 0), above the WGS84 ellipsoid. Null if the operator has not given it."""
    heading_deg: float
    """The bearing of local +y, clockwise from true north."""
    source: Literal["plan", "operator"] = "plan"
    mismatch_m: float = 0.0
    """How much the distances of the operator's two points differ, on the map and on the Earth."""

    @classmethod
    def from_site(cls, site: Site) -> "Georeference":
        return cls(*site.origin, site.heading_deg % 360)

    @property
    def north(self) -> tuple[float, float]:
        """The local unit vector."""
        heading_rad = math.radians(self.heading_deg)
        return -math.sin(heading_rad), math.cos(heading_rad)

    @cached_property
    def utm_crs(self) -> CRS:
        """The zone of the origin, without the exceptions around Norway."""
        zone = int((self.longitude_deg + 180) // _UTM_ZONE_DEG) % 60 + 1
        return CRS.from_epsg((32600 if self.latitude_deg >= 0 else 32700) + zone)

    def convert_to_wgs84(self, positions: ArrayLike) -> NDArray[np.float64]:
        """Return rows of longitude, latitude and height. Without `height_m`, that is from z = 0."""
        x, y, z = np.asarray(positions, np.float64).reshape(-1, 3).T
        north_x, north_y = self.north
        east_m, north_m = x * north_y - y * north_x, x * north_x + y * north_y
        return np.column_stack(self._from_topocentric.transform(east_m, north_m, z))

    def measure_error(self, point: KnownPoint) -> float:
        """Return the distance in metres from the point's coordinates to those that this gives."""
        longitude_deg, latitude_deg, _ = self.convert_to_wgs84((point.x_m, point.y_m, 0))[0]
        start = point.longitude_deg, point.latitude_deg
        return float(_ELLIPSOID.inv(*start, longitude_deg, latitude_deg)[2])

    def convert_to_utm(self, positions: ArrayLike) -> NDArray[np.float64]:
        """Return rows of easting, northing and the height of `convert_to_wgs84`."""
        return np.column_stack(self._to_utm.transform(*self.convert_to_wgs84(positions).T))

    @cached_property
    def _from_topocentric(self) -> Transformer:
        return Transformer.from_pipeline(
            f"+proj=pipeline +step +inv +proj=topocentric +ellps=WGS84 +lat_0={self.latitude_deg}"
            f" +lon_0={self.longitude_deg} +h_0={self.height_m or 0}"
            " +step +inv +proj=cart +ellps=WGS84"
        )

    @cached_property
    def _to_utm(self) -> Transformer:
        return Transformer.from_crs("EPSG:4326", self.utm_crs, always_xy=True)


def fit_georeference(first: KnownPoint, second: KnownPoint, height_m: float | None) -> Georeference:
    """Match the points' direction and their midpoint. Raises ValueError if they do not fit."""
    dx_m, dy_m = second.x_m - first.x_m, second.y_m - first.y_m
    if (length_m := math.hypot(dx_m, dy_m)) < MIN_BASELINE_M:
        raise ValueError(
            f"the points are {length_m:.1f} m apart on the map; the minimum is {MIN_BASELINE_M:g} m"
        )
    start = first.longitude_deg, first.latitude_deg
    bearing_deg, _, distance_m = _ELLIPSOID.inv(*start, second.longitude_deg, second.latitude_deg)
    mismatch_m = abs(distance_m - length_m)
    if mismatch_m > max(_MAX_MISMATCH_M, _MAX_MISMATCH_FRACTION * length_m):
        raise ValueError(
            f"the points are {length_m:.1f} m apart on the map, but their coordinates are "
            f"{distance_m:,.1f} m apart; check them, and that each latitude comes first"
        )
    longitude_deg, latitude_deg, heading_deg = _ELLIPSOID.fwd(
        *start, bearing_deg, distance_m / 2, return_back_azimuth=False
    )
    heading_deg -= math.degrees(math.atan2(dx_m, dy_m))
    x_m, y_m = -(first.x_m + dx_m / 2), -(first.y_m + dy_m / 2)
    origin_bearing_deg = math.degrees(math.atan2(x_m, y_m))
    longitude_deg, latitude_deg, heading_deg = _ELLIPSOID.fwd(
        longitude_deg,
        latitude_deg,
        heading_deg + origin_bearing_deg,
        math.hypot(x_m, y_m),
        return_back_azimuth=False,
    )
    heading_deg = (heading_deg - origin_bearing_deg) % 360
    return Georeference(
        latitude_deg, longitude_deg, height_m, heading_deg, "operator", round(mismatch_m, 2)
    )
