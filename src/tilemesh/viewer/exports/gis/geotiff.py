"""Each floor's plan as a north-up RGBA GeoTIFF in UTM, with its routes and markers drawn."""

import json
from pathlib import Path
from typing import Final

import numpy as np
import shapely
from numpy.typing import NDArray
from PIL import Image, ImageColor, ImageDraw

from tilemesh.viewer.exports.content import ExportContent, get_floor_stem, measure_deck_height
from tilemesh.viewer.exports.gis.features import Feature, iterate_area_classes, list_layers
from tilemesh.viewer.floor_plan import FloorPlan
from tilemesh.viewer.georeference import Georeference

_OVERSAMPLING: Final = 2
"""Every pixel of the plan then holds the centre of one of the image, at any heading."""
_POINT_RADIUS_PIXELS: Final = 5
_DESCRIPTION_TAG: Final = 270
_PIXEL_SCALE_TAG: Final = 33550
_TIE_POINT_TAG: Final = 33922
_KEY_DIRECTORY_TAG: Final = 34735
_KEY_DIRECTORY: Final = (1, 1, 0, 3, 1024, 0, 1, 1, 1025, 0, 1, 1, 3072, 0, 1)
"""A projected model, pixels as areas, and the key of the EPSG code, which follows."""


def write_geotiffs(content: ExportContent, path: Path) -> None:
    georeference = content.require_georeference()
    for layer in list_layers(content):
        plan = content.map.get_floor_plan(content.snapshot, layer.floor)
        pixel_m, shape = plan.pixel_m / _OVERSAMPLING, np.array(plan.spaces.shape)
        corners = np.array([[0, 0], [1, 0], [0, 1], [1, 1]]) * shape
        local_m = corners * plan.pixel_m + content.map.grid.origin[:2]
        utm_m = georeference.convert_to_utm(np.insert(local_m, 2, plan.floor.level_m, 1))[:, :2]
        top_left_m = np.array([utm_m[:, 0].min(), utm_m[:, 1].max()])
        pixels = (utm_m - top_left_m) * (1, -1) / pixel_m
        coefficients = np.linalg.lstsq(np.insert(pixels, 2, 1, 1), corners)[0].T.ravel()
        width, height = np.ceil(pixels.max(axis=0)).astype(int).tolist()
        image = _color_plan(plan).transform(
            (width, height), Image.Transform.AFFINE, coefficients.tolist()
        )
        for feature in filter(_is_drawn, layer.features):
            _draw_feature(ImageDraw.Draw(image), feature, georeference, top_left_m, pixel_m)
        metadata = content.create_metadata(layer.floor.index) | {"warnings": layer.warnings}
        if layer.floor.deck:
            metadata["deck_height_m"] = measure_deck_height(content, layer.floor)
        tags = {
            _DESCRIPTION_TAG: json.dumps({"name": layer.name, **metadata}),
            _PIXEL_SCALE_TAG: (pixel_m, pixel_m, 0.0),
            _TIE_POINT_TAG: (0.0, 0.0, 0.0, *top_left_m.tolist(), 0.0),
            _KEY_DIRECTORY_TAG: (*_KEY_DIRECTORY, georeference.utm_crs.to_epsg()),
        }
        floor_path = path.with_stem(get_floor_stem(content, path, layer.floor))
        image.save(floor_path, "TIFF", compression="tiff_adobe_deflate", tiffinfo=tags)


def _is_drawn(feature: Feature) -> bool:
    """An image cannot hide the labels of the other findings, which would cover its plan."""
    properties = feature.properties
    return bool(properties["type"] != "area" and properties.get("is_actionable", True))


def _color_plan(plan: FloorPlan) -> Image.Image:
    """Return an image whose rows are of increasing y."""
    colors = np.zeros((*plan.spaces.shape, 4), np.uint8)
    for area in iterate_area_classes(plan):
        colors[area.mask] = ImageColor.getcolor(area.color, "RGBA")
    return Image.fromarray(colors.swapaxes(0, 1))


def _draw_feature(
    draw: ImageDraw.ImageDraw,
    feature: Feature,
    georeference: Georeference,
    top_left_m: NDArray[np.float64],
    pixel_m: float,
) -> None:
    for part in shapely.get_parts(feature.geometry):
        utm_m = georeference.convert_to_utm(shapely.get_coordinates(part, include_z=True))
        pixels = ((utm_m[:, :2] - top_left_m) * (1, -1) / pixel_m).ravel().tolist()
        if isinstance(part, shapely.Point):
            draw.circle(pixels, _POINT_RADIUS_PIXELS, outline=feature.color, width=2)
            size = np.array(draw.textbbox((0, 0), feature.name)[2:])
            corner = np.add(pixels, _POINT_RADIUS_PIXELS)
            is_outside = corner + size > draw.im.size
            corner = (corner - is_outside * (size + 2 * _POINT_RADIUS_PIXELS)).clip(0)
            draw.text(corner.tolist(), feature.name, feature.color)
        else:
            draw.line(pixels, feature.color, 2)
