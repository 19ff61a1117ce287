"""A marker keeps its id and its number, and no other marker gets either."""

import pytest

from testbed.replication.registers import Cluster
from testbed.viewer.clients import MARKER, create_client
from tilemesh.replication.registers.writes import Write
from tilemesh.viewer import markers
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.marker_numbers import TabletSlot
from tilemesh.viewer.sortie_coverage import SortieSchedule


def add_markers(cluster, index, count, name="victim"):
    store = cluster.tablets[index].store
    for text in (f"{name} {n} ".ljust(300, "x") for n in range(count)):
        store.add_marker(cluster.now, 0, (1, 1, 0), "victim", text, text)


def record_labels(cluster, labels, duration_s):
    """Require that each text keeps the id and the number with which a tablet lists it as saved."""
    for _ in range(2 * duration_s):
        cluster.run_for(0.5)
        for marker in (m for tablet in cluster.tablets for m in tablet.store.read_markers()):
            if marker.is_saved and marker.number:
                label = marker.id, marker.number
                assert labels.setdefault(marker.text, label) == label


def assert_markers_get_labels(cluster, labels, duration_s):
    """Those that any tablet lists now are saved and numbered on all after `duration_s`."""
    texts = {m.text for tablet in cluster.tablets for m in tablet.store.read_markers()}
    record_labels(cluster, labels, duration_s)
    for tablet in cluster.tablets:
        labeled_texts = {m.text for m in tablet.store.read_markers() if m.is_saved and m.number}
        assert labeled_texts >= texts


@pytest.mark.parametrize("seed", [1, 16])
@pytest.mark.parametrize("wipe_delay_s", [None, 7, 10, 13])
def test_markers_of_an_outage_keep_the_numbers_that_they_get_late(wipe_delay_s, seed):
    cluster, labels = Cluster(seed), {}
    cluster.run_for(25)
    cluster.isolated_ids = {0}
    add_markers(cluster, 0, 60)
    cluster.run_for(10)
    cluster.isolated_ids = set()
    if wipe_delay_s:
        record_labels(cluster, labels, wipe_delay_s)
        cluster.restart_tablet(0)
    record_labels(cluster, labels, 50)
    assert_markers_get_labels(cluster, labels, 30)
    # A replica that the wiped boot was preparing as a holder has unsaved markers. They appear when
    # a tablet selects it again, which can be at any time.
    assert_markers_get_labels(cluster, labels, 30)
    assert len({number for _, number in labels.values()}) == len(labels) > 0
    assert wipe_delay_s or len(labels) == 60
    assert labels.keys() <= {marker.text for marker in cluster.tablets[1].store.read_markers()}


@pytest.mark.parametrize("index", [0, 1], ids=["wiped tablet", "other tablet"])
def test_markers_after_a_recovery_get_no_number_that_only_lost_holders_knew(index):
    cluster, labels = Cluster(1, loss=0), {}
    cluster.run_for(25)
    cluster.isolated_ids = {2000}
    add_markers(cluster, 0, 45)
    record_labels(cluster, labels, 25)
    for node_id in cluster.tablets[0].client.configurations[-1].members:
        del cluster.holders[node_id]
    cluster.restart_tablet(0)
    cluster.isolated_ids = set()
    cluster.run_for(90)
    tablet, cluster.has_moved_markers = cluster.tablets[index], True
    tablet.store.add_recovery_id(tablet.client.recovery_id, replaces_holders=True)
    tablet.client.approved_ids = tablet.store.read_recovery_ids()
    for writer_index in (0, 1):
        add_markers(cluster, writer_index, 45, f"note of {writer_index}")
    record_labels(cluster, labels, 90)
    assert len({number for _, number in labels.values()}) == len(labels) == 135


def test_viewed_tablets_and_sorties_issue_distinct_numbers(tmp_path):
    numbers = []
    for sortie_number, tablet_number in (0, 0), (0, 1), (0, 99), (1, 0), (1, 1):
        (directory := tmp_path / str(len(numbers))).mkdir()
        schedule, tablet = SortieSchedule(sortie_number), TabletSlot(tablet_number, 100)
        store = AnnotationStore(directory, None, None, schedule, tablet)
        numbers += [store.add_marker(1, 0, (1, 1, 0), "note", "").number for _ in range(12)]
    assert len(set(numbers)) == len(numbers)


def test_repetition_keeps_the_number_that_a_lost_disk_gave(run_directory):
    client = create_client(run_directory)

    def add_marker(key, number):
        headers = {"Idempotency-Key": key} if key else {}
        return client.post("/api/markers", json=MARKER | {"number": number}, headers=headers)

    assert add_marker("printed", 33).json()["number"] == 33
    assert add_marker("other", 33).json()["number"] == 34
    assert "Idempotency-Key" in add_marker(None, 50).json()["detail"]


def test_markers_of_an_earlier_release_keep_their_ids_and_numbers(tmp_path):
    """The second had the first's number too, and the third none. Both then got one."""
    writes = []
    for t, (numbers, later_number) in enumerate([((5,), None), ((5,), 6), ((), 7), ((8,), 3)]):
        key, content = markers.derive_key(str(t)), markers.MarkerContent(0, (1, 1, 0), "note", "")
        value = markers.encode_value((content, numbers, t, None, None, "", 0, ()))
        writes.append(Write(key, ((1, 1),), value))
        writes += [Write(b"\x04" + key[1:], (), later_number.to_bytes(4))] if later_number else []
    store = AnnotationStore(tmp_path, None, 1)
    store.merge_writes(writes)
    expected = store.read_markers()
    assert ([marker.number for marker in expected], expected[3].id) == ([5, 6, 7, 8], 8)
    for _ in range(2):
        store.merge_writes((), frozenset(store.read_writes()))
    assert store.read_markers() == expected


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="two tablets that both make one Idempotency-Key's number final keep only the lower",
)
def test_marker_that_is_added_on_two_tablets_keeps_the_number_that_each_has_saved():
    cluster, labels = Cluster(1, loss=0), {}
    cluster.run_for(25)
    cluster.isolated_ids = {0}
    for index in (0, 1):
        add_markers(cluster, index, 1)
    while not labels:
        cluster.run_for(0.5)
        listed = cluster.tablets[1].store.read_markers()
        labels = {m.text: (m.id, m.number) for m in listed if m.is_saved}
    cluster._messages, cluster.isolated_ids = [], {2000}
    record_labels(cluster, labels, 20)
