"""Sees and drops the feed's messages of a `Swarm`, including the statuses in position reports."""

from tilemesh.nodes.feed_messages import FeedRequest, FeedStatus, FeedViews
from tilemesh.nodes.position_messages import PositionBatch
from tilemesh.protocol.mission import TABLET_ID


def get_receiver(swarm):
    return swarm.get_node(TABLET_ID)._feed


def filter_feed(swarm, accept_message):
    """Until the tablet's next restart, deliver only the feed messages that are accepted."""
    receiver = get_receiver(swarm)

    def handle_status(now, created_at, source, status):
        if accept_message(status):
            type(receiver).handle_status(receiver, now, created_at, source, status)

    receiver.handle_status = handle_status
    swarm.accept_delivery = lambda envelope: (
        not isinstance(envelope.message, FeedViews | FeedRequest)
        or accept_message(envelope.message)
    )


def list_views(swarm):
    return [view for e in swarm.list_deliveries(FeedViews) for view in e.message.views]


def list_statuses(swarm):
    """Return those that have reached the tablet, each with its time of arrival."""
    statuses = []
    for t, _, destination, message in swarm.list_deliveries(FeedStatus | PositionBatch):
        if isinstance(message, FeedStatus):
            statuses.append((t, message))
        elif destination == TABLET_ID:
            statuses += [(t, s) for *_, report in message.reports for s in report.statuses]
    return statuses
