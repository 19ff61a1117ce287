"""Medium access by CSMA with exponential backoff and receivers' rate limits, without polls.

Rejected; see journal/medium-access.md.
Usage: python -m experiments.csma_access [the arguments of benchmarks.mesh_throughput]

It is the scheduler for radios with their own budgets, with every frame contending on its
recipient's channel. A sender waits there for a requested acknowledgement.
"""

from unittest import mock

import typer

from benchmarks.mesh_throughput import print_results
from tilemesh.network.mac.contention import Contention
from tilemesh.network.mac.paced_scheduler import PacedScheduler
from tilemesh.protocol.hardware import TURNAROUND_S, Backoff, Transmission

TARGET_LOAD = 0.7
"""Of a receiver's radio."""
ANSWER_WAIT = Backoff((0.0, 0.0), 2.5 * TURNAROUND_S, aborts_on_receive=True)


class CsmaScheduler(PacedScheduler):
    def __init__(self, context, platform):
        super().__init__(context)
        context.is_polled = False
        self._contention = Contention(context, platform)
        self._heard_link = None

    def handle_reception(self, now, link, age_s):
        self._heard_link = link if link.receive_window.ack_at <= now else None

    def pop_transmission(self, now):
        contention, link = self._contention, self._heard_link
        sent, self._heard_link = contention.finish_attempt(now), None
        if link:
            frame, _ = link.pop_frame(now, None, requests_ack=False)
            return self._record_frame(now, (link.peer,), frame, None, None)
        if sent and self._context.channel_count > 1 and sent.recipients[0] >= 0:
            return Transmission((), b"", (), sent.channel, ANSWER_WAIT)
        if contention.deferred:
            self.wakeup_at = contention.get_deadline()
            return contention.pop_retry(now)
        transmission = super().pop_transmission(now)
        return transmission and contention.start_attempt(now, transmission)

    def _transmit_control(self, now, links, classes):
        link = min(links, key=lambda link: link.last_sent_at)
        return self._transmit_frame(now, link, self._get_piggyback_class(link, classes))

    def _transmit_pair(self, now, first, second, traffic_class):
        if first.channel == second.channel:
            return super()._transmit_pair(now, first, second, traffic_class)
        return self._transmit_frame(now, first, traffic_class)


if __name__ == "__main__":
    with (
        mock.patch("tilemesh.network.mesh.PolledScheduler", CsmaScheduler),
        mock.patch("tilemesh.network.mac.pacing._TARGET_LOAD", TARGET_LOAD),
    ):
        typer.run(print_results)
