"""The markers' notes, under the plan of their floor and as a complete list."""

import itertools
from collections.abc import Iterator

from tilemesh.viewer.exports.printed_findings import format_position
from tilemesh.viewer.exports.printed_lists import Line, PrintedList, wrap_entry
from tilemesh.viewer.exports.printed_page import Page
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.markers import Marker
from tilemesh.viewer.time_text import format_clock


class NoteList(PrintedList):
    def __init__(self, markers: list[Marker], site: Georeference | None = None) -> None:
        self._entries = [(marker.id, list(_wrap_marker(marker, site))) for marker in markers]
        super().__init__("Markers", itertools.chain(*(lines for _, lines in self._entries)))

    def write_floor_notes(self, page: Page, markers: list[Marker]) -> None:
        """Fill the rest of `page`, and say so if the notes do not all fit."""
        marker_ids = {marker.id for marker in markers}
        lines = [line for key, entry in self._entries if key in marker_ids for line in entry]
        if len(lines) > page.count_free_lines():
            text = "… continued in the list of markers on the last pages"
            lines[page.count_free_lines() - 1 :] = [Line(text, is_heading=True)]
        for line in lines:
            line.write_to(page)


def _wrap_marker(marker: Marker, site: Georeference | None) -> Iterator[Line]:
    x, y, _ = marker.position
    heading = f"{marker.label}: floor {marker.floor}, x {x:.1f} m, y {y:.1f} m"
    # After a name that is written from right to left, the parts of a date would be reordered.
    signature = ", ".join(filter(None, (marker.written_at, marker.format_authors())))
    if marker.conflicts:
        signature = f"One of {len(marker.conflicts) + 1} conflicting versions. {signature}"
    paragraphs = *marker.text.expandtabs(4).splitlines(), *signature.splitlines()
    if site:
        paragraphs = (format_position(site, marker.position), *paragraphs)
    return wrap_entry(f"{heading}, marked at {format_clock(marker.t)}", paragraphs, marker.text)
