"""On a large site, verification takes no memory from a growing map."""

import pytest

from tilemesh.model.verification.store import VerificationStore
from tilemesh.nodes.scout import verification_writer
from tilemesh.nodes.scout.verification_writer import VerificationWriter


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
