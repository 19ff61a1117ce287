import numpy as np
import pytest

from testbed.nodes.probes import TEXTURED
from tilemesh.evaluation.audit.replay import TileReplay
from tilemesh.model.appearance.hash_table import read_table
from tilemesh.model.codec.sections import Section, split_sections
from tilemesh.nodes.appearance_permit import PermitIssuer
from tilemesh.nodes.priority_region import PriorityRegion
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.protocol.messages import OutcomeQuery, Quality, ReadRequest, Submit
from tilemesh.protocol.mission import TABLET_ID


def is_appearance_delta(message):
    """Verdicts on floor have the same `base_quality`, so only the payload tells them apart."""
    is_submit = isinstance(message, Submit)
    return is_submit and Section.APPEARANCE in split_sections(message.payload, Section)


def measure_textured_share(swarm, tiles=None):
    """Return the share of the tablet's sites that have trained features."""
    stored = {view.tile: view for view in swarm.read_tablet_views()}
    views = [swarm.model.decode_view(stored[t].data, stored[t].quality) for t in tiles or stored]
    counts = [np.count_nonzero(view.appearance.copy_blocks()["weights"][:, 0]) for view in views]
    return sum(counts) / sum(view.codes.site_count for view in views)


def test_appearance_reaches_the_tablet_through_a_dropout_and_a_crash(start_swarm):
    dropout = '{at_s=10, kind="out_of_range", target="scouts", count=2, duration_s=40}'
    crash = '{at_s=48, kind="crash", target="leaders", count=1, duration_s=8}'
    swarm = start_swarm(*TEXTURED, "duration_s=55", f"faults=[{dropout}, {crash}]")
    swarm.drain()
    assert measure_textured_share(swarm) > 0.7
    assert len(swarm.read_history("ack")) == sum(v for v, _ in swarm.read_tiles().values())


def restrict_blocks(model, remainder, divisor):
    create_delta = model.create_delta

    def create_restricted_delta(features, *arguments):
        columns = features["site"] // TILE_CELLS[2]
        return create_delta(features[columns % divisor == remainder], *arguments)

    model.create_delta = create_restricted_delta


def test_rebased_appearance_counts_once(start_swarm):
    """One delta and its queries are withheld until other scouts have outdated its base.

    Scouts write disjoint blocks, so that the others cannot make the rebase unnecessary.
    """
    swarm, withheld = start_swarm(*TEXTURED, "merge.max_base_age=1"), []
    for index, scout in enumerate(map(swarm.get_node, swarm.scout_ids)):
        restrict_blocks(scout._context.model.appearance, index, len(swarm.scout_ids))

    def withhold_delta(envelope):
        message = envelope.message
        if not withheld and is_appearance_delta(message):
            withheld.append(message)
        is_write = withheld and isinstance(message, Submit | OutcomeQuery)
        return not (is_write and message.delta_id == withheld[0].delta_id)

    swarm.accept_delivery = withhold_delta
    swarm.wait_until(lambda: withheld)
    tile, stale_id = withheld[0].tile, str(withheld[0].delta_id)
    swarm.wait_until(lambda: swarm.read_tiles()[tile][0] > withheld[0].base_version + 1)
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()
    assert stale_id in [record["delta"] for record in swarm.read_history("refuse")]
    assert sum(stale_id in record["replaces"] for record in swarm.read_history("submit")) == 1
    assert any(
        e.message.tile == tile and e.message.quality == Quality.EVIDENCE
        for e in swarm.list_deliveries(ReadRequest)
        if e.message.write_priority
    )
    submits = {str(e.message.delta_id): e.message for e in swarm.list_deliveries(Submit)}
    acks = sorted(
        (r["version"], r["delta"]) for r in swarm.read_history("ack") if r["tile"] == tile
    )
    assert stale_id not in dict(acks).values()
    state = TileReplay(swarm.model, 1, [submits[delta] for _, delta in acks]).states[-1]
    assert read_table(state.appearance)
    assert swarm.read_tiles()[tile] == (len(acks), state.digest)


def test_priority_region_is_textured_before_the_rest(start_swarm):
    shares = []
    for is_announced in (False, True):
        swarm = start_swarm(*TEXTURED, "duration_s=90")
        if not is_announced:
            swarm.accept_delivery = lambda e: not isinstance(e.message, PriorityRegion)
        swarm.run_for(12)
        sizes = {view.tile: len(view.data) for view in swarm.read_tablet_views()}
        tiles = [max(sizes, key=sizes.get)]
        swarm.get_node(TABLET_ID).set_priority_tiles(tiles)
        swarm.run_for(12)
        shares.append(measure_textured_share(swarm, tiles))
    assert shares[0] < 0.1
    assert shares[1] > 0.6


def test_untextured_building_costs_next_to_no_appearance(start_swarm):
    swarm = start_swarm(*TEXTURED[1:])
    swarm.drain()
    submits = {envelope.message for envelope in swarm.list_deliveries(Submit)}
    assert sum(map(is_appearance_delta, submits)) <= 0.05 * len(submits)


@pytest.mark.parametrize("delivers_permits", [True, False])
def test_only_markings_are_written_without_a_permit(start_swarm, delivers_permits):
    swarm = start_swarm(*TEXTURED, "duration_s=100")
    if not delivers_permits:
        swarm.get_node(TABLET_ID)._feed.permits.check_permit = lambda now: False
    swarm.run_for(100)
    assert (measure_textured_share(swarm) > 0.5) == delivers_permits
    assert measure_textured_share(swarm) > 0
    swarm.drain()
    assert measure_textured_share(swarm) > 0.7


def test_permit_waits_until_every_floor_has_stopped_growing(start_swarm):
    plan = start_swarm().plan
    issuer, permit_times_s = PermitIssuer(plan, 0), set()

    def poll_issuer(now):
        """A permit lasts for 20 s from when it is issued."""
        assert issuer.check_permit(now) == (now - issuer._issued_at <= 20)
        permit_times_s.add(issuer._issued_at)

    for now in range(150):
        issuer.record_area(0, min(now, 20))
        issuer.record_area(plan.grid.tile_count - 1, np.clip(now - 50, 0, 20) + 5 * (now >= 100))
        poll_issuer(now)
    assert 70 < min(t for t in permit_times_s if t >= 0) <= 82
    assert not any(100 <= now < 106 for now in permit_times_s)
    assert max(permit_times_s) > 140
    issuer.record_area(0, 16)
    issuer.record_area(1, 4)
    for now in range(150, 200):
        poll_issuer(now)
    assert not any(150 <= now < 168 for now in permit_times_s)
    assert max(permit_times_s) > 190
