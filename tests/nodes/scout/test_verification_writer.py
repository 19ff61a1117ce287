"""On a large site, verification takes no memory from a growing map."""

from unittest import mock

import pytest

from tilemesh.model.verification.store import VerificationStore
from tilemesh.nodes.scout import verification_writer
from tilemesh.nodes.scout.verification_writer import VerificationWriter
from tilemesh.nodes.tablet.archiver import Archiver
from tilemesh.replication.admission import apply_gate
from tilemesh.replication.raft.leader import Leader


@pytest.mark.parametrize(
    ("is_small", "has_permit", "is_collected"),
    [(True, False, True), (False, False, False), (False, True, True)],
)
def test_frames_are_evidence_on_a_small_site_or_with_the_permit(
    start_swarm, monkeypatch, is_small, has_permit, is_collected
):
    times_s, start_writes = [], VerificationWriter.start_writes
    monkeypatch.setattr(verification_writer, "has_spare_air_time", lambda _: is_small)
    monkeypatch.setattr(
        VerificationWriter, "start_writes", lambda self, now, _: start_writes(self, now, has_permit)
    )
    monkeypatch.setattr(
        VerificationStore, "add_frame", lambda _, now, __: times_s.append(now) or ()
    )
    start_swarm().run_for(10)
    assert bool(times_s) == is_collected


def test_late_error_radius_is_written_once_while_it_is_withheld(start_swarm, monkeypatch):
    monkeypatch.setattr(Archiver, "record_withholding", lambda *_: None)
    monkeypatch.setattr(Leader, "list_copy_floors", lambda *_: [0])
    monkeypatch.setattr(apply_gate, "is_spread", lambda *_: True)  # They gather after the apply.
    swarm = start_swarm("swarm.replicas=5", "swarm.drones=7")
    swarm.run_for(15)
    writer = swarm.get_node(swarm.scout_ids[0])._verification
    with mock.patch.object(writer, "_create_delta", wraps=writer._create_delta) as create_delta:
        writer._late_radii_m[0] = 1.0
        swarm.run_for(20)
    assert [call.args[4].uncertainty_m for call in create_delta.call_args_list].count(1.0) == 1
