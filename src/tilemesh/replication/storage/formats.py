"""The format version in the header of an SQLite database.

The header has no checksum, so `application_id` holds one for the version in `user_version`. That
tells a later format, which is refused, from a damaged number.
"""

import sqlite3
import zlib
from typing import NamedTuple


class LaterFormatError(ValueError):
    """A later release wrote the database."""


class UnknownFormatError(sqlite3.DatabaseError):
    """The format version is not confirmed by its checksum."""


class DatabaseFormat(NamedTuple):
    name: str
    version: int
    """The version that this release writes."""
    unchecked_versions: tuple[int, ...]
    """Released versions that stored no checksum."""

    def compute_checksum(self, version: int) -> int:
        return zlib.crc32(f"tilemesh {self.name} {version}".encode()) >> 1

    def write_version(self, database: sqlite3.Connection) -> None:
        database.execute(f"PRAGMA user_version = {self.version}")
        database.execute(f"PRAGMA application_id = {self.compute_checksum(self.version)}")

    def read_version(self, database: sqlite3.Connection) -> int:
        """Return 0 for an empty database; raise `LaterFormatError` or `UnknownFormatError`."""
        version: int = database.execute("PRAGMA user_version").fetchone()[0]
        (checksum,) = database.execute("PRAGMA application_id").fetchone()
        is_confirmed = checksum == self.compute_checksum(version)
        # The next version needs no checksum, unless one flipped bit could have produced it.
        is_next = version == self.version + 1 and (version ^ self.version).bit_count() > 1
        if is_next or (is_confirmed and version > self.version):
            raise LaterFormatError(
                f"{self.name} database has format version {version}; "
                f"this release reads up to {self.version}"
            )
        if is_confirmed or (version in self.unchecked_versions and checksum == 0):
            return version
        if version == 0 and not database.execute("SELECT 1 FROM sqlite_schema").fetchall():
            return 0
        raise UnknownFormatError(
            f"the header has format version {version} without its checksum, and is probably damaged"
        )
