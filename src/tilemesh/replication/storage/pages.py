"""Reads the rows that one damaged page hides from SQLite, for files without a redo log."""

import re
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from typing import Any, Final

from tilemesh.replication.storage.failures import DATABASE_ERRORS

_INTEGRITY_QUERY: Final = (
    "PRAGMA integrity_check(1000000)"
    if sqlite3.sqlite_version_info >= (3, 46)
    else "SELECT * FROM pragma_integrity_check(1000000) LIMIT 1"
)
"""From 3.46 on, the function takes its argument for a table. Before, the pragma raises an error."""

Row = tuple[Any, ...]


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
