"""The bridge between a tablet and taky, a TAK server, both on loopback."""

import subprocess
from contextlib import closing
from datetime import UTC, datetime

import httpx
import pytest
import trustme

from testbed.browser import TILEMESH, is_serving, serve_live_map, wait_until
from testbed.ports import reserve_port
from testbed.viewer.tak import Subscriber, is_listening, serve_tak
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.tak.bridge import TabletReader, TakConnection, forward_items

SITE = Georeference(-43.53209, 172.63622, 17.5, 117.0)
TEXT = "Двое </remarks></event> & <![CDATA[ \"'"


@pytest.fixture
def store(run_directory):
    store = AnnotationStore(find_tablet_directory(run_directory))
    store.write_georeference(1, SITE)
    store.add_marker(30, 1, (9, 8, 3), "victim", TEXT, author="Team 2")
    return store


@pytest.fixture
def url(run_directory, store):
    with serve_live_map(run_directory) as (_, url):
        wait_until(lambda: is_serving(url))
        yield url


def test_command_sends_markers_and_drones(url, tmp_path):
    port = reserve_port()
    command = [*TILEMESH, "tak", url, "--server", f"tcp://127.0.0.1:{port}"]
    with serve_tak(tmp_path, port):
        subscriber = Subscriber(port)
        with closing(subscriber.socket), subprocess.Popen(command) as process:
            try:
                marker = subscriber.wait_for_event("detail/contact[@callsign='Victim 1, floor 1']")
                drone = httpx.get(f"{url}api/status", trust_env=False).json()["drones"][-1]
                event = subscriber.wait_for_event(f"detail/contact[@callsign='{drone['name']}']")
            finally:
                process.kill()
    assert marker.findtext("detail/remarks") == f"{TEXT}\nBy Team 2."
    assert datetime.fromisoformat(marker.get("stale")) > datetime.now(UTC)
    for found, position in (marker, (9, 8, 3)), (event, drone["position"]):
        point = [float(found.find("point").get(name)) for name in ("lon", "lat", "hae")]
        longitude, latitude, height_m = SITE.convert_to_wgs84(position)[0]
        assert point[:2] == pytest.approx([longitude, latitude], abs=1e-6)
        assert point[2] == pytest.approx(height_m, abs=0.1)


def test_deletion_during_an_outage_of_the_server_arrives_after_it(url, store, tmp_path):
    port = reserve_port()
    reader, connection = TabletReader(url), TakConnection(f"tcp://127.0.0.1:{port}", None, None)
    store.add_marker(31, 0, (5, 5, 0), "hazard", "Gas")
    with serve_tak(tmp_path, port):
        assert forward_items(reader, connection).startswith("Sending")
    wait_until(lambda: forward_items(reader, connection).startswith("Waiting for the TAK server"))
    store.delete_marker(marker_id := store.read_markers()[0].id)
    with serve_tak(tmp_path, port), closing(connection):
        subscriber = Subscriber(port)
        with closing(subscriber.socket):
            connection.send_items(items := reader.read_items())
            subscriber.wait_for_event("detail/contact[@callsign='Hazard 2, floor 0']")
            assert not any(
                TEXT in e.findtext("detail/remarks", "") for e in subscriber.list_events()
            )
            (uid,) = (uid for uid in items if uid.endswith(f"-marker-{marker_id}-0"))
            deletion = subscriber.wait_for_event(f"detail/link[@uid='{uid}']")
    assert deletion.find("detail/__forcedelete") is not None


def test_tls_server_must_have_a_trusted_certificate(url, tmp_path):
    authority, port, monitor_port = trustme.CA(), reserve_port(), reserve_port()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    for name in "127.0.0.1", "client.example":
        authority.issue_cert(name, common_name=name).private_key_and_cert_chain_pem.write_to_path(
            tmp_path / f"{name}.pem"
        )
    settings = (
        f"mon_ip=127.0.0.1\nmon_port={monitor_port}\n[ssl]\nenabled=true\nca=ca.pem\n"
        "cert=127.0.0.1.pem\nkey=127.0.0.1.pem\ncert_db=certificates.txt\n"
    )
    server, certificate_path = f"tls://127.0.0.1:{port}", tmp_path / "client.example.pem"
    with serve_tak(tmp_path, port, settings):
        wait_until(lambda: is_listening(monitor_port))
        reader, subscriber = TabletReader(url), Subscriber(monitor_port)
        outcome = forward_items(reader, TakConnection(server, certificate_path, None))
        assert "CERTIFICATE_VERIFY_FAILED" in outcome
        connection = TakConnection(server, certificate_path, tmp_path / "ca.pem")
        with closing(connection), closing(subscriber.socket):
            assert forward_items(reader, connection).startswith("Sending")
            subscriber.wait_for_event("detail/contact[@callsign='Victim 1, floor 1']")


def test_nothing_is_sent_without_coordinates(url, store):
    store.write_georeference(2, None)
    connection = TakConnection(f"tcp://127.0.0.1:{reserve_port()}", None, None)
    assert "has no coordinates" in forward_items(TabletReader(url), connection)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["runs/field", "--server", "tcp://127.0.0.1"], "http://"),
        (["http://127.0.0.1:1/", "--server", "127.0.0.1:8087"], "tcp://HOST"),
        (["http://127.0.0.1:1/", "--server", "tcp://127.0.0.1", "--ca", __file__], "tls://"),
    ],
)
def test_bad_arguments_are_refused(arguments, cause):
    result = subprocess.run([*TILEMESH, "tak", *arguments], capture_output=True, text=True)
    assert (result.returncode, cause in result.stderr) == (2, True)
