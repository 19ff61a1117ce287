"""Decodes `sensor_msgs/Image` and `CompressedImage`."""

import io
import struct
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.camera.images import DamagedImageError, decode_image
from tilemesh.scenario.errors import ScenarioError

_DEPTH_TYPES: Final = {"16uc1": "u2", "mono16": "u2", "32fc1": "f4", "64fc1": "f8"}
_COLOR_CHANNELS: Final = {
    "rgb8": (3, [0, 1, 2]),
    "bgr8": (3, [2, 1, 0]),
    "8uc3": (3, [2, 1, 0]),
    "rgba8": (4, [0, 1, 2]),
    "bgra8": (4, [2, 1, 0]),
    "mono8": (1, [0, 0, 0]),
}
"""By encoding: the channel count, and the indices of red, green and blue."""
_COMPRESSED_DEPTH_HEADER: Final = struct.Struct("<iff")
"""Precedes the PNG data: a format code, and the two parameters of the inverse depth."""


def is_depth_message(message: Any) -> bool:
    if hasattr(message, "encoding"):
        return message.encoding.lower() in _DEPTH_TYPES
    # Bytes 24 and 25 of a PNG file are its bit depth and its colour type.
    header = bytes(message.data[:26])
    is_16_bit_png = header.startswith(b"\x89PNG") and header[24:] == b"\x10\x00"
    return is_16_bit_png or "compressedDepth" in message.format


def is_color_message(message: Any) -> bool:
    """Return whether `decode_color` supports the message."""
    if hasattr(message, "encoding"):
        return message.encoding.lower() in _COLOR_CHANNELS
    is_png_or_jpeg = bytes(message.data[:4]).startswith((b"\x89PNG", b"\xff\xd8"))
    return is_png_or_jpeg and not is_depth_message(message)


def is_monochrome_message(message: Any) -> bool:
    encoding = message.encoding if hasattr(message, "encoding") else message.format
    return bool(encoding.lower().startswith(("mono", "8uc1", "16uc1")))


def decode_depth(message: Any, topic: str) -> NDArray[Any]:
    if not is_depth_message(message):
        raise DamagedImageError(f"{topic}: a message is not a 16UC1 or 32FC1 depth image")
    if hasattr(message, "encoding"):
        return _view_pixels(message, topic, _DEPTH_TYPES[message.encoding.lower()], 1)[..., 0]
    if "compressedDepth" not in message.format:
        return _decompress_image(message.data, topic)
    if "rvl" in message.format:
        raise ScenarioError(f"{topic}: RVL compression is not supported; republish it as PNG")
    pixels = _decompress_image(message.data[_COMPRESSED_DEPTH_HEADER.size :], topic)
    if not message.format.startswith("32FC1"):
        return pixels
    _, numerator, offset = _COMPRESSED_DEPTH_HEADER.unpack_from(message.data)
    depth = np.zeros(pixels.shape)
    np.divide(numerator, pixels - offset, out=depth, where=pixels > 0)
    return depth


def decode_color(message: Any, topic: str) -> NDArray[np.uint8]:
    if not is_color_message(message):
        raise DamagedImageError(f"{topic}: a message is not a colour image")
    if not hasattr(message, "encoding"):
        return _decompress_image(message.data, topic, "RGB")
    channel_count, rgb_indices = _COLOR_CHANNELS[message.encoding.lower()]
    return _view_pixels(message, topic, "u1", channel_count).take(rgb_indices, axis=2)


def _decompress_image(data: bytes, topic: str, mode: str | None = None) -> NDArray[Any]:
    try:
        return decode_image(io.BytesIO(data), topic, mode)
    except ScenarioError as error:
        raise DamagedImageError(f"{topic}: cannot read the image: {error.__cause__}") from error


def _view_pixels(message: Any, topic: str, type_code: str, channel_count: int) -> NDArray[Any]:
    dtype = np.dtype((">" if message.is_bigendian else "<") + type_code)
    pixel_bytes = channel_count * dtype.itemsize
    row_bytes = max(message.step, message.width * pixel_bytes)
    if not 0 < message.height * row_bytes <= len(message.data):
        raise DamagedImageError(
            f"{topic}: an image of {message.width} x {message.height} {message.encoding} pixels "
            f"has {len(message.data):,} bytes"
        )
    shape = message.height, message.width, channel_count
    return np.ndarray(shape, dtype, message.data, strides=(row_bytes, pixel_bytes, dtype.itemsize))
