"""Reads the text files that users write by hand."""

import codecs
from pathlib import Path

from tilemesh.scenario.errors import ScenarioError


def read_text_file(path: Path, max_bytes: int) -> str:
    """Return UTF-8 text, or UTF-16 text with a byte order mark, with LF line ends and no mark."""
    try:
        with path.open("rb") as file:
            data = file.read(max_bytes + 1)
    except OSError as error:
        raise ScenarioError(f"cannot read {path}: {error.strerror}") from error
    if len(data) > max_bytes:
        raise ScenarioError(f"{path} exceeds the limit of {max_bytes:,} bytes")
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        text = data.decode("utf-16" if is_utf16 else "utf-8-sig")
    except UnicodeDecodeError as error:
        raise ScenarioError(
            f"{path}: invalid {error.encoding} at byte {error.start}; save the file as UTF-8"
        ) from error
    if "\0" in text:
        raise ScenarioError(f"{path} contains NUL bytes; save the file as UTF-8 text")
    return text.replace("\r\n", "\n").replace("\r", "\n")
