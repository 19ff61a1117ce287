"""What the drones of a later sortie are given before their launch, from a tablet's map."""

import msgspec


class Briefing(msgspec.Struct, frozen=True):
    """A drone holds `views` until its pose is verified, and a scout only its own tour."""

    views: tuple[tuple[int, bytes], ...] = ()
    """The tiles nearest to the entrance, each with its coded view of `Quality.GEOMETRY`."""
    tours: tuple[bytes, ...] = ()
    """By index in `scout_ids`; see `exploration.resurvey.tour`. A tour may be empty."""
    duration_s: float = 0.0
    """From the launch to the planned end of the longest tour."""
