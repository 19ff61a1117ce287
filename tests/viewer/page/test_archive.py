"""The page says how much is archived, and what the end of the radio time has cost."""

from playwright.sync_api import expect

from testbed.missions.incidents import load_incident
from testbed.viewer.status_overrides import override_status
from testbed.viewer.swarm import SteppedSwarm
from tilemesh.world.world import build_world


def test_page_follows_the_archive_until_the_radios_stop(open_page, tmp_path):
    world = build_world(load_incident("swarm.radio_time_s=60", "duration_s=200"))
    swarm = SteppedSwarm(world, tmp_path / "run")
    try:
        swarm.advance_to(25)
        tablet = open_page(swarm.endpoint.url)
        share, notices = tablet.page.locator("#archive"), tablet.page.locator("#notices")
        expect(share).to_contain_text("Archived")
        expect(share).not_to_contain_text("100%")
        swarm.advance_to(50)
        expect(notices).to_contain_text("so the map takes no more updates")
        swarm.advance_to(65)
        expect(share).to_have_text("Archived 100%")
        expect(notices).to_contain_text("All that they saved is archived")
        expect(notices).to_contain_text("this disk may have the only copy")

        archive = override_status(tablet)["archive"]
        archive.update(is_complete=False, entry_count=30, pending_count=10)
        expect(share).to_have_text("Archived 75%")
        expect(notices).to_contain_text("archive lacks at least 10 updates")
        archive.update(missing_sorties=[0, 2], missing_tiles=[4, 5])
        expect(notices).to_contain_text("may lack a part of the logs of sortie 0, 2")
        expect(notices).to_contain_text("cannot rebuild 2 tiles")
    finally:
        swarm.stop()
