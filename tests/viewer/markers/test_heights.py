"""A marker's height lies on its floor, so lists and exports agree."""

import pytest

from testbed.viewer.clients import MARKER, create_client


@pytest.mark.parametrize(("floor", "z_m"), [(1, 0), (1, 1), (0, 3.2), (0, 5)])
def test_marker_whose_height_is_on_another_floor_is_refused(run_directory, floor, z_m):
    marker = MARKER | {"floor": floor, "position": [5, 5, z_m]}
    response = create_client(run_directory).post("/api/markers", json=marker)
    assert response.status_code == 400
    assert f"not on floor {floor}" in response.json()["detail"]


@pytest.mark.parametrize(("floor", "z_m"), [(0, -2), (0, 2.9), (1, 1.5), (1, 8)])
def test_marker_on_stairs_or_a_sunken_deck_is_accepted(run_directory, floor, z_m):
    marker = MARKER | {"floor": floor, "position": [5, 5, z_m]}
    assert create_client(run_directory).post("/api/markers", json=marker).status_code == 201


@pytest.mark.parametrize("move", [{"position": [5, 5, 4]}, {"floor": 1, "position": [5, 5, 0]}])
def test_move_to_the_height_of_another_floor_is_refused(run_directory, move):
    client = create_client(run_directory)
    marker = client.post("/api/markers", json=MARKER).json()
    assert client.put(f"/api/markers/{marker['id']}", json=move).status_code == 400
    assert client.get("/api/markers").json()[0]["position"] == MARKER["position"]


def test_stored_marker_at_the_height_of_another_floor_can_be_read_and_edited(run_directory):
    client = create_client(run_directory)
    marker = client.app.state.tablet_map.annotations.add_marker(1, 1, (5.1, 5, 0), "victim", "a")
    edit = {"floor": 1, "position": [5.1, 5, 0], "text": "b"}
    assert client.put(f"/api/markers/{marker.id}", json=edit).status_code == 204
    (stored,) = client.get("/api/markers").json()
    assert {name: stored[name] for name in edit} == edit
