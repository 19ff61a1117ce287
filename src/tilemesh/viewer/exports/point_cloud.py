"""The surface's vertices as a LAS 1.4 point cloud, in UTM or in the input's coordinates."""

import json
from pathlib import Path
from typing import Final

import laspy
import numpy as np
from laspy.vlrs.known import WktCoordinateSystemVlr
from laspy.vlrs.vlrlist import VLRList
from numpy.typing import NDArray

from tilemesh.viewer.exports.content import ExportContent

_METADATA_RECORD_ID: Final = 1
_COORDINATE_SYSTEM_WKT: Final = (
    'LOCAL_CS["Tilemesh building",LOCAL_DATUM["Building origin",32767],UNIT["metre",1],'
    'AXIS["X",OTHER],AXIS["Y",OTHER],AXIS["Z",{}]]'
)
"""LAS requires a coordinate system, and point formats 6 to 10 require it as WKT."""


def write_las(content: ExportContent, path: Path) -> None:
    surface = content.merge_surfaces()
    grid = content.map.grid
    origin = content.convert_to_las(grid.origin)
    cloud = laspy.LasData(_create_header(origin, _describe_coordinate_system(content)))
    cloud.x, cloud.y, cloud.z = content.convert_to_las(surface.vertices).T
    cloud.red, cloud.green, cloud.blue = surface.colors.T.astype(np.uint16) * 257
    cloud.return_number[:] = cloud.number_of_returns[:] = 1
    versions = np.array([content.snapshot.get_version(tile) for tile in range(grid.tile_count)])
    cloud.tile, cloud.tile_version = surface.tiles, versions[surface.tiles]
    metadata = content.create_metadata(is_offset_applied=True)
    record = json.dumps(metadata, ensure_ascii=False).encode()
    cloud.evlrs = VLRList([laspy.VLR("Tilemesh", _METADATA_RECORD_ID, "UTF-8 JSON", record)])
    cloud.write(path)


def _describe_coordinate_system(content: ExportContent) -> str:
    if content.georeference:
        return content.georeference.utm_crs.to_wkt("WKT1_GDAL")
    return _COORDINATE_SYSTEM_WKT.format("OTHER" if any(content.map.layout.site_rotation) else "UP")


def _create_header(origin: NDArray[np.float64], wkt: str) -> laspy.LasHeader:
    header = laspy.LasHeader(point_format=7, version="1.4")
    header.generating_software = "Tilemesh"
    header.global_encoding.wkt = True
    header.vlrs.append(WktCoordinateSystemVlr(wkt))
    header.scales, header.offsets = np.full(3, 0.001), np.floor(origin)
    header.add_extra_dims([laspy.ExtraBytesParams(name, "u4") for name in ("tile", "tile_version")])
    for field in header.vlrs.get("ExtraBytesVlr")[0].extra_bytes_structs:
        field.options = 0  # Declares no value range: laspy 2.7 takes it from the first point alone.
    return header
