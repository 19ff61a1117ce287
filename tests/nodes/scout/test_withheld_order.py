"""A scout's queries while a shard acknowledges unasked."""

from types import SimpleNamespace

from tilemesh.nodes.scout.withheld_writes import WithheldWrites


def test_unasked_acknowledgement_of_a_queried_delta_causes_no_query():
    withheld = WithheldWrites(0, closing_s=1000)
    first, second = SimpleNamespace(committed_s=0), SimpleNamespace(committed_s=1)
    withheld.add_write(1, second)
    withheld.add_write(21, first)  # Its query has been answered with `UNARCHIVED`.
    withheld.remove_write(25, first)
    assert withheld.query_at >= 45
