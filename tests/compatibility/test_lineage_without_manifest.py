"""A plan of version 5 has no manifest, so the deltas of its checkpoint are found by replay."""

from types import SimpleNamespace

import pytest

from tilemesh.protocol.messages import DeltaId
from tilemesh.protocol.versions import replace_epoch
from tilemesh.replication.checkpoint.lineage import find_lineage
from tilemesh.replication.checkpoint.records import Origin, TileCheckpoint

DIGEST = 7
DELTA_IDS = [DeltaId(1, 1, sequence) for sequence in range(4)]


class History:
    """No delta after the first changes the digest. Sorties 0 and 1 apply two deltas each."""

    def __init__(self):
        self._versions = [[1, 2], [replace_epoch(2, 32), replace_epoch(3, 32)]]
        self.plans = {
            n: SimpleNamespace(sortie=SimpleNamespace(first_epoch=32 * n)) for n in range(3)
        }

    def get_manifest(self, sortie):
        return None

    def read_start(self, sortie, tile):
        if not sortie:
            return TileCheckpoint(Origin(tile))
        return TileCheckpoint(Origin(tile, sortie - 1, self._versions[sortie - 1][-1], DIGEST))

    def get_logs(self, sortie, tile):
        return [SimpleNamespace(sortie=sortie, list_withdrawn_ids=list)]

    def replay_log(self, log, start):
        for index, version in enumerate(self._versions[log.sortie]):
            submit = SimpleNamespace(delta_id=DELTA_IDS[2 * log.sortie + index])
            yield SimpleNamespace(
                submit=submit, version=version, state=SimpleNamespace(digest=DIGEST)
            )


@pytest.mark.parametrize("sortie", [1, 2])
def test_deltas_that_leave_the_digest_unchanged_are_included(sortie):
    assert find_lineage(History(), sortie, 0).delta_ids == set(DELTA_IDS[: 2 * sortie])
