"""Reads the rows that one damaged page hides from SQLite, although their own pages are intact.

The offsets are those of https://www.sqlite.org/fileformat.html#the_database_header.
"""

import re
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from typing import Any, Final

from tilemesh.replication.storage.failures import DATABASE_ERRORS

PAGE_BYTES: Final = 4096
_PAGE_COUNT: Final = slice(28, 32)
_FREE_PAGE_COUNT: Final = slice(36, 40)
_INTEGRITY_QUERY: Final = (
    "PRAGMA integrity_check(1000000)"
    if sqlite3.sqlite_version_info >= (3, 46)
    else "SELECT * FROM pragma_integrity_check(1000000) LIMIT 1"
)
"""From 3.46 on, the function takes its argument for a table. Before, the pragma raises an error."""

Row = tuple[Any, ...]


def create_first_page(create_tables: Callable[[sqlite3.Connection], None]) -> bytes:
    """Return a header and a schema for any database whose tables `create_tables` has made."""
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute(f"PRAGMA page_size = {PAGE_BYTES}")
        create_tables(database)
        page = bytearray(database.serialize()[:PAGE_BYTES])
    page[_PAGE_COUNT] = bytes(4)  # SQLite then uses the size of the file.
    page[_FREE_PAGE_COUNT] = (1).to_bytes(4)  # The free list is lost, and so must count as damaged.
    return bytes(page)


def read_orphaned_rows(damaged: sqlite3.Connection) -> Iterator[Row]:
    """Yield the row id and three columns of each row on a page that no table leads to.

    Such a page is read as the root of a table, in a copy. Free pages hold deleted rows, so nothing
    is yielded unless their list is intact.
    """
    (report,) = damaged.execute(_INTEGRITY_QUERY).fetchone()
    if re.search("freelist|2nd reference", report, re.IGNORECASE):
        return
    with closing(sqlite3.connect(":memory:")) as copy:
        damaged.backup(copy)
        for page in map(int, re.findall(r"Page (\d+)(?: is|:) never used", report)):
            with suppress(*DATABASE_ERRORS):
                copy.executescript(
                    "PRAGMA writable_schema = ON; DELETE FROM sqlite_schema;"
                    "INSERT INTO sqlite_schema VALUES"
                    f" ('table', 'page', 'page', {page}, 'CREATE TABLE page (a, b, c)');"
                    "PRAGMA writable_schema = RESET"
                )
                yield from copy.execute("SELECT rowid, * FROM page").fetchall()
