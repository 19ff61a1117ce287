"""Reports of people, from any drone straight to a tablet; see `person_search`."""

from typing import Annotated, Final

import msgspec

from tilemesh.model.findings.reports import PersonReport
from tilemesh.protocol.messages import Message, Unsigned

MAX_ALERT_REPORT_COUNT: Final = 6


class PersonAlert(Message, frozen=True, tag=228):
    """Repeated until its receipt arrives."""

    next_serial: Unsigned
    """Numbers the sender's report after the last of `reports`."""
    reports: Annotated[tuple[PersonReport, ...], msgspec.Meta(max_length=MAX_ALERT_REPORT_COUNT)]


class AlertReceipt(Message, frozen=True, tag=229):
    """The reports of that alert are on the tablet's disk."""

    next_serial: Unsigned


ALERT_MESSAGE_TYPES: Final = (PersonAlert, AlertReceipt)
