"""One RFC 7946 feature collection, with colours in the properties of simplestyle."""

import json
from pathlib import Path
from typing import Any

from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.gis.features import Feature, convert_to_wgs84, list_layers
from tilemesh.viewer.georeference import Georeference


def write_geojson(content: ExportContent, path: Path) -> None:
    georeference, layers = content.require_georeference(), list_layers(content)
    metadata = content.create_metadata()
    del metadata["markers"]
    document = {
        "type": "FeatureCollection",
        "name": content.read_site_name(),
        "tilemesh": metadata | {"warnings": {layer.name: layer.warnings for layer in layers}},
        "features": [_encode_feature(georeference, f) for layer in layers for f in layer.features],
    }
    path.write_text(json.dumps(document, ensure_ascii=False), encoding="utf-8")


def _encode_feature(georeference: Georeference, feature: Feature) -> dict[str, Any]:
    style = dict.fromkeys(("marker-color", "stroke", "fill"), feature.color)
    return {
        "type": "Feature",
        "geometry": convert_to_wgs84(georeference, feature.geometry).__geo_interface__,
        "properties": {"name": feature.name, "title": feature.name, **feature.properties, **style},
    }
