"""Finds the material libraries and textures that a mesh file names."""

import io
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path, PureWindowsPath
from typing import Final
from urllib.parse import unquote

from PIL import Image
from trimesh.resolvers import FilePathResolver

from tilemesh.world.mesh_import.text import convert_to_utf8

_ASSET_DIRECTORIES: Final = (
    ".",
    "textures",
    "materials/textures",
    "../textures",
    "../materials/textures",
)
_TEXTURE_OPTIONS: Final = re.compile(r"^(-[a-z]+\s+((on|off|[-+.\de]+)\s+)+)+")
"""What an MTL file may put before a texture's name, such as `-s 1 1 1 -clamp on`."""


@contextmanager
def lift_image_limit() -> Iterator[None]:
    """trimesh discards Pillow's error for a large image. `TextureBuilder` checks the size."""
    limit, Image.MAX_IMAGE_PIXELS = Image.MAX_IMAGE_PIXELS, None
    try:
        yield
    finally:
        Image.MAX_IMAGE_PIXELS = limit


class AssetResolver(FilePathResolver):
    """Finds files by name, in any case, in the conventional directories."""

    def __init__(self, mesh_path: Path) -> None:
        super().__init__(str(mesh_path))
        self._directory = mesh_path.parent
        self._has_buffers = mesh_path.suffix.lower() in (".glb", ".gltf")
        self.missing_names: set[str] = set()
        """Of the files that are absent, and the images that are unreadable."""

    def open_image(self, name: str) -> Image.Image | None:
        with suppress(OSError):
            return Image.open(io.BytesIO(self.get(name)))
        return None

    def get(self, name: str) -> bytes:
        name = _TEXTURE_OPTIONS.sub("", name.strip())
        # COLLADA and glTF give a percent-encoded URI, and the other formats a plain path.
        path = self._find_file(name) or self._find_file(unquote(name))
        if path is None:
            self.missing_names.add(PureWindowsPath(name).name)
            raise FileNotFoundError(name)
        data = path.read_bytes()
        if path.suffix.lower() == ".mtl":
            return convert_to_utf8(data)
        if not self._has_buffers:
            try:
                Image.open(io.BytesIO(data))
            except OSError:  # trimesh would discard it.
                self.missing_names.add(path.name)
        return data

    def _find_file(self, name: str) -> Path | None:
        reference = PureWindowsPath(name)  # Splits at both kinds of separator.
        directories: list[str] = list(_ASSET_DIRECTORIES)
        if not reference.anchor:
            directories.insert(0, reference.parent.as_posix())
        for directory in directories:
            for path in sorted((self._directory / directory).glob("*")):
                if path.name.casefold() == reference.name.casefold() and path.is_file():
                    return path
        return None
