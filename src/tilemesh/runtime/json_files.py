"""Typed JSON files. Any failure to read one is a `ScenarioError` that names the file."""

import os
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

from tilemesh.runtime.disk import sync_path
from tilemesh.scenario.errors import ScenarioError

Document = TypeVar("Document")

_CHECKSUM_KEY: Final = "checksum"


class _Header(msgspec.Struct):
    format_version: int = 1


def replace_file(path: Path, data: bytes) -> None:
    """Write `path` durably, and keep its mode. Any failure leaves the earlier file, or none."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.partial")
    is_replacement = path.exists()
    try:
        temporary_path.touch(path.stat().st_mode if is_replacement else 0o666)
        temporary_path.write_bytes(data)
        if is_replacement:
            temporary_path.chmod(path.stat().st_mode)  # `touch` applies the umask.
        sync_path(temporary_path)
        temporary_path.replace(path)
        sync_path(path.parent)
    except BaseException:
        with suppress(OSError):
            temporary_path.unlink()
        raise


def write_json(path: Path, value: object) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n")


def write_checked_json(path: Path, value: object) -> None:
    """Write an object with a checksum of its other keys, which `read_json` verifies."""
    document = msgspec.json.decode(msgspec.json.encode(value))
    write_json(path, document | {_CHECKSUM_KEY: _compute_checksum(document)})


def _compute_checksum(document: dict[str, Any]) -> int:
    content = {key: value for key, value in document.items() if key != _CHECKSUM_KEY}
    return zlib.crc32(msgspec.json.encode(content, order="sorted"))


def write_private_json(path: Path, value: object) -> None:
    """Write a new file that only its owner can read. Others may hold an existing one open."""
    path.unlink(missing_ok=True)
    path.touch(mode=0o600, exist_ok=False)
    write_json(path, value)


def read_json(path: Path, document_type: type[Document]) -> Document:
    """Verify the checksum if the file has one. Those of earlier releases have none."""
    try:
        data = path.read_bytes()
        if f'"{_CHECKSUM_KEY}"'.encode() in data and document_type is not _Header:
            _verify_checksum(path, msgspec.json.decode(data, type=dict[str, Any]))
        return msgspec.json.decode(data, type=document_type)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise ScenarioError(f"cannot read {path}: {error}") from error


def _verify_checksum(path: Path, document: dict[str, Any]) -> None:
    if _CHECKSUM_KEY in document and document[_CHECKSUM_KEY] != _compute_checksum(document):
        raise ScenarioError(
            f"{path} is damaged: its content does not match its {_CHECKSUM_KEY}. Copy the file "
            "again from the directory that `plan` or `sortie` wrote, or from a backup"
        )


def read_format_version(path: Path) -> int:
    return read_json(path, _Header).format_version


def read_versioned_json(
    path: Path,
    document_type: type[Document],
    max_version: int,
    upgrade: Callable[[Path], dict[str, Any]] | None = None,
) -> Document:
    """Check the version before the other keys, which a later format may have changed.

    `upgrade` reads a file of an earlier version, and returns the keys of `max_version`.
    """
    version = read_format_version(path)
    if version > max_version:
        raise ScenarioError(
            f"{path} has format version {version}; this release reads up to {max_version}"
        )
    if upgrade is None or version == max_version:
        return read_json(path, document_type)
    try:
        return msgspec.convert(upgrade(path), document_type)
    except msgspec.ValidationError as error:
        raise ScenarioError(f"cannot read {path}: {error}") from error
