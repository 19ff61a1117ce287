"""What `tilemesh sortie` refuses, and the addresses and the time that it gives the tablets."""

import shutil
from contextlib import closing

import pytest

from testbed.cli.sorties import age_launch_record, create_stopped_site, run_sortie_command
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.runtime.deployment.node_config import list_addresses, load_config
from tilemesh.runtime.launch.files import LaunchFiles
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.viewer.archive import find_tablet_directory

OFF_S = 3600


@pytest.fixture
def bench(tmp_path):
    bench = create_stopped_site(tmp_path, host_count=6)
    bench.drones = RunDirectory(tmp_path / "drones")
    yield bench
    bench.stop_nodes()


def prepare_sortie(bench, *options):
    """Return its launch time."""
    options = "--output", bench.drones.path, "--number", 1, "--no-map", *options
    assert run_sortie_command(bench.directory.path, *options).exit_code == 0
    return bench.drones.read_plan().list_sorties()[1].sortie.launch_s


def adopt_sortie(bench, *options):
    return run_sortie_command(bench.other.path, "--from", bench.drones.path, *options)


def start_tablet(bench, directory, name, **options):
    """Its clock continues that of its record, as with `--devices`."""
    plan = directory.read_current_plan()
    record = LaunchFiles(directory, plan, plan.list_names(plan.node_ids).index(name)).record
    clock_s = record.mission_s + (record.measure_age() or 0) - record.driver_offset_s
    bench.start_node(name, clock_s=clock_s, directory=directory, **options)
    bench.run_for(4)


def read_status(directory, name):
    with closing(directory.open_database(name)) as database:
        return TabletStore(database).read_status()


def read_hosts(directory):
    config, _ = load_config(directory.path / "configs/tablet.json")
    plan = directory.read_current_plan()
    addresses = [address for address, _ in list_addresses(config)]
    return [addresses[n] for n in plan.tablet_ids], [addresses[n] for n in plan.drone_ids]


@pytest.mark.parametrize("adopts", [False, True])
def test_database_of_another_mission_is_refused_and_unchanged(bench, tmp_path, adopts):
    foreign = create_stopped_site(tmp_path / "foreign").directory.get_node_directory("tablet")
    directory, name = (bench.other, "tablet-1") if adopts else (bench.directory, "tablet")
    age_launch_record(bench.directory, "tablet", OFF_S)
    if adopts:
        prepare_sortie(bench)
    for path in foreign.glob("node.sqlite*"):
        shutil.copy(path, directory.get_node_directory(name))
    expected = directory.get_database_path(name).read_bytes()
    with pytest.raises(ScenarioError, match=r"belongs to .* Move \S*node\.sqlite\* elsewhere"):
        adopt_sortie(bench) if adopts else prepare_sortie(bench)
    assert directory.get_database_path(name).read_bytes() == expected
    assert directory.read_current_plan().sortie.number == 0
    with pytest.raises(ScenarioError, match="belongs to"):
        find_tablet_directory(directory.path, int(adopts))


def test_spare_tablet_adopts_a_sortie_that_joins_another(bench):
    prepare_sortie(bench, "--drones", 2)
    assert run_sortie_command(bench.spare.path, "--from", bench.drones.path).exit_code == 0
    assert bench.spare.read_plan() == bench.directory.read_plan()
    start_tablet(bench, bench.directory, "tablet")
    bench.start_node("tablet-1", directory=bench.spare)
    bench.run_for(4)
    assert read_status(bench.spare, "tablet-1").t > 4


def test_backup_of_the_only_tablet_does_not_repeat_a_sortie(tmp_path):
    directory = create_stopped_site(tmp_path, tablet_count=1).directory
    age_launch_record(directory, "tablet", OFF_S)
    backup = shutil.copytree(directory.path, tmp_path / "backup")
    run_sortie_command(directory.path, "--output", tmp_path / "first", "--number", 1, "--no-map")
    options = "--output", tmp_path / "second", "--no-map"
    with pytest.raises(ScenarioError, match="state this one's --number"):
        run_sortie_command(backup, *options)
    with pytest.raises(ScenarioError, match="Adopt those that it lacks with --from"):
        run_sortie_command(backup, *options, "--number", 2)
    run_sortie_command(backup, "--from", tmp_path / "first")
    assert RunDirectory(backup).read_plan() == directory.read_plan()


def test_tablet_that_has_lost_a_plan_does_not_repeat_its_sortie(bench):
    age_launch_record(bench.directory, "tablet", OFF_S)
    bench.directory.get_database_path("tablet").with_suffix(".archive-1").write_bytes(b"entries")
    with pytest.raises(ScenarioError, match=r"archive-1 is of a sortie whose plan"):
        prepare_sortie(bench)


@pytest.mark.parametrize(("drone_count", "host_count"), [(4, 4), (5, 2), (4, 0), (7, 0)])
def test_tablets_keep_their_addresses(bench, tmp_path, drone_count, host_count):
    expected_tablets, expected_drones = read_hosts(bench.directory)
    options = "--drones", drone_count
    if host_count:
        expected_drones = [f"127.0.1.{1 + index}" for index in range(host_count)]
        (tmp_path / "hosts.txt").write_text("\n".join(expected_drones))
        options += "--hosts", tmp_path / "hosts.txt"
    age_launch_record(bench.directory, "tablet", OFF_S)
    prepare_sortie(bench, *options)
    tablets, drones = read_hosts(bench.directory)
    assert (tablets, set(drones)) == (expected_tablets, set(expected_drones))


def test_addresses_that_a_small_sortie_leaves_unused_serve_the_next(bench, tmp_path):
    (tmp_path / "hosts.txt").write_text("\n".join(f"127.0.1.{1 + n}" for n in range(6)))
    age_launch_record(bench.directory, "tablet", OFF_S)
    prepare_sortie(bench, "--hosts", tmp_path / "hosts.txt")
    age_launch_record(bench.directory, "tablet", OFF_S)
    options = "--output", tmp_path / "second", "--number", 2, "--no-map", "--drones", 6
    assert run_sortie_command(bench.directory.path, *options, "--yes").exit_code == 0
    assert read_hosts(bench.directory)[1] == [f"127.0.1.{1 + n}" for n in range(6)]


def test_tablet_that_missed_an_estimated_sortie_skips_no_later_flight(bench, tmp_path):
    age_launch_record(bench.directory, "tablet", OFF_S, has_rebooted=True)
    prepare_sortie(bench, "--off-for", OFF_S)
    start_tablet(bench, bench.directory, "tablet")
    bench.stop_nodes()
    age_launch_record(bench.directory, "tablet", OFF_S)
    age_launch_record(bench.other, "tablet-1", 3 * OFF_S)
    bench.drones = RunDirectory(tmp_path / "second")
    prepare_sortie(bench, "--number", 2)
    assert adopt_sortie(bench).exit_code == 0
    start_tablet(bench, bench.directory, "tablet")
    start_tablet(bench, bench.other, "tablet-1")
    launch_s = bench.drones.read_current_plan().sortie.launch_s
    assert read_status(bench.directory, "tablet").t < launch_s


def test_region_without_a_tile_is_refused(bench):
    age_launch_record(bench.directory, "tablet", OFF_S)
    with pytest.raises(ScenarioError, match="region"):
        prepare_sortie(bench, "--region", 500, 500, 0, 510, 510, 3)
    assert bench.directory.read_current_plan().sortie.number == 0


def test_unused_launch_disks_cause_no_warning(bench, caplog):
    age_launch_record(bench.directory, "tablet", OFF_S)
    caplog.clear()
    prepare_sortie(bench)
    assert "Cannot read the disk" not in caplog.text


def test_off_for_applies_after_a_resume(bench):
    age_launch_record(bench.directory, "tablet", OFF_S, has_rebooted=True)
    for _ in range(2):
        start_tablet(bench, bench.directory, "tablet", launch="resume")
        bench.stop_nodes()
    assert prepare_sortie(bench, "--off-for", OFF_S) >= OFF_S + 120


@pytest.mark.parametrize("is_measured", [False, True])
@pytest.mark.parametrize("has_rebooted", [False, True])
def test_tablet_that_takes_a_time_without_the_outage_reports_that(bench, is_measured, has_rebooted):
    age_launch_record(bench.directory, "tablet", OFF_S, has_rebooted=not is_measured)
    age_launch_record(bench.other, "tablet-1", OFF_S, has_rebooted=has_rebooted)
    start_tablet(bench, bench.directory, "tablet", launch="resume")
    start_tablet(bench, bench.other, "tablet-1")
    status = read_status(bench.other, "tablet-1")
    assert (status.t > OFF_S, status.unmeasured_outage_at is None) == (is_measured, is_measured)


@pytest.mark.parametrize("first_name", ["tablet", "tablet-1"])
@pytest.mark.parametrize("is_adopted_estimate", [False, True])
def test_wrong_estimate_skips_no_flight(bench, first_name, is_adopted_estimate):
    """Tablet 1's time is an hour later than the one at which tablet 0 has prepared the sortie."""
    age_launch_record(bench.directory, "tablet", OFF_S, has_rebooted=not is_adopted_estimate)
    age_launch_record(bench.other, "tablet-1", 2 * OFF_S, has_rebooted=is_adopted_estimate)
    launch_s = prepare_sortie(bench, "--off-for", OFF_S)
    assert adopt_sortie(bench, "--off-for", 2 * OFF_S).exit_code == 0
    directories = {"tablet": bench.directory, "tablet-1": bench.other}
    start_tablet(bench, directories[first_name], first_name, launch="resume")
    (second_name,) = directories.keys() - {first_name}
    start_tablet(bench, directories[second_name], second_name)
    for name, directory in directories.items():
        assert read_status(directory, name).t < launch_s + 10
    assert read_status(bench.other, "tablet-1").unmeasured_outage_at is not None


def test_tablet_that_has_run_past_an_estimated_launch_asks(bench):
    age_launch_record(bench.directory, "tablet", OFF_S, has_rebooted=True)
    age_launch_record(bench.other, "tablet-1", 2 * OFF_S)
    start_tablet(bench, bench.other, "tablet-1", launch="resume")
    bench.stop_nodes()
    prepare_sortie(bench, "--off-for", OFF_S)
    assert "makes the drones skip" in adopt_sortie(bench).output
    assert bench.other.read_current_plan().sortie.number == 0


def test_gathered_directory_corrects_an_estimate(bench):
    age_launch_record(bench.directory, "tablet", OFF_S, has_rebooted=True)
    age_launch_record(bench.other, "tablet-1", 2 * OFF_S)
    start_tablet(bench, bench.other, "tablet-1", launch="resume")
    bench.stop_nodes()
    assert prepare_sortie(bench, "--off-for", OFF_S, "--gather", bench.other.path) > 2 * OFF_S
    assert adopt_sortie(bench).exit_code == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="deadlines are mission times, and every node skips to the latest time that it hears",
)
def test_tablet_that_has_run_past_an_estimated_launch_skips_no_flight(bench):
    age_launch_record(bench.directory, "tablet", OFF_S, has_rebooted=True)
    age_launch_record(bench.other, "tablet-1", 2 * OFF_S)
    start_tablet(bench, bench.other, "tablet-1", launch="resume")
    bench.stop_nodes()
    launch_s = prepare_sortie(bench, "--off-for", OFF_S)
    adopt_sortie(bench, "--yes")
    start_tablet(bench, bench.directory, "tablet")
    start_tablet(bench, bench.other, "tablet-1")
    assert read_status(bench.directory, "tablet").t < launch_s + 10
