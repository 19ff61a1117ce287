import re
from pathlib import Path

import msgspec
import pytest

from tilemesh.scenario import schema
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import (
    MAX_SCENARIO_CHARACTERS,
    list_packaged_scenarios,
    load_scenario,
    parse_scenario,
)
from tilemesh.scenario.schema import Fault, Scenario
from tilemesh.scenario.validation import _KEYS_BY_KIND

TEXT = '# Süd\nname = "Parkhaus Süd"\n\n[radio]\nloss = 0.5\n'


def write_scenario(directory, content):
    path = directory / "scenario.toml"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def test_empty_file_gives_the_defaults(tmp_path):
    scenario = load_scenario(write_scenario(tmp_path, ""))
    assert scenario == Scenario()
    assert scenario.swarm.requested_replica_count == 48
    assert scenario.swarm.requested_hotspot_count == 50


@pytest.mark.parametrize(
    "name",
    [
        *("demo", "pollard", "pollard-dropout", "pollard-1000"),
        *("field", "field-demo", "field-1000", "field-hardware"),
        *("incident", "incident-demo"),
    ],
)
def test_packaged_scenario_survives_a_json_round_trip(name):
    scenario = load_scenario(name)
    assert name in list_packaged_scenarios()
    assert scenario.name == name
    assert parse_scenario(msgspec.json.decode(msgspec.json.encode(scenario))) == scenario


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_byte_order_mark_and_line_ends_change_nothing(tmp_path, encoding, line_end):
    scenario = load_scenario(
        write_scenario(tmp_path, TEXT.replace("\n", line_end).encode(encoding))
    )
    assert (scenario.name, scenario.radio.loss) == ("Parkhaus Süd", 0.5)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (TEXT.encode("cp1252"), "save the file as UTF-8"),
        (TEXT.encode("utf-16"), "save the file as UTF-8"),
        ("[radio]\nloss = 0,5\n", "line 2"),
        ('[building]\npath = "C:\\Users\\site.obj"\n', "single quotes"),
        ("[faults]\nat_s = 30\n", "in double brackets"),
        ("#" * (MAX_SCENARIO_CHARACTERS + 1), "exceeds the limit"),
    ],
    ids=["cp1252", "utf-16", "decimal-comma", "backslash", "single-brackets", "oversized"],
)
def test_unreadable_file_names_the_cause(tmp_path, content, message):
    with pytest.raises(ScenarioError, match=message):
        load_scenario(write_scenario(tmp_path, content))


def test_missing_scenario_lists_the_packaged_names():
    with pytest.raises(ScenarioError, match=r"polard is neither .*pollard"):
        load_scenario("polard")


def test_mesh_given_as_the_scenario_gets_the_scenario_to_write(tmp_path):
    (tmp_path / "site.GLB").write_bytes(b"glTF\xfb")
    with pytest.raises(ScenarioError, match="is a mesh, not a scenario") as error:
        load_scenario(tmp_path / "site.GLB")
    suggested = load_scenario(write_scenario(tmp_path, str(error.value).partition("\n")[2]))
    assert suggested.building.path == str(tmp_path / "site.GLB")


def test_recording_has_smaller_tiles_unless_the_size_is_given(tmp_path):
    text = '[building]\nkind = "recording"\npath = "."\nintrinsics = [500, 500, 320, 240]\n'
    path = write_scenario(tmp_path, text)
    assert load_scenario(path).model.tile_m == 2
    assert load_scenario(path, ["model.tile_m=4"]).model.tile_m == 4


def test_overrides_apply_in_order():
    overrides = ["radio.loss=0.1", "radio.loss=0.5", "merge.base=blank", "faults[0].floors=[1, 2]"]
    scenario = load_scenario("demo", [*overrides, "name=007", "seed=3"], seed=9)
    assert (scenario.radio.loss, scenario.merge.base, scenario.seed) == (0.5, "blank", 9)
    assert scenario.faults[0].floors == (1, 2)
    assert scenario.name == "007"
    assert load_scenario("demo", ["name=2024"]).name == "2024"
    assert load_scenario("demo", ["faults=[]"]).faults == ()
    assert load_scenario("demo", ['faults=[{kind="wipe"}]']).faults == (Fault(kind="wipe"),)


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("radio.los=0.1", "unknown key radio.los; did you mean loss?"),
        ("drones=10", "did you mean swarm.drones?"),
        ("faults[0].when=1", "unknown key faults[0].when"),
        ("radio.loss=30", "radio.loss: Expected float < 1"),
        ("radio.loss=nan", "radio.loss"),
        ("duration_s=inf", "duration_s"),
        ("radio.loss", "expected KEY=VALUE"),
        ("swarm.drones=1000000", "swarm.drones: Expected int <= 4000"),
        ("swarm.replicas=24", "swarm.replicas = 24 leaves no scout"),
        ("swarm.hotspot_drones=20", "swarm.hotspot_drones = 20 exceeds"),
        ("faults[0].kind=melt", "valid values: collapse, crash"),
        ("faults[1].at_s=1", "faults has no entry 1"),
        ("faults[0].floors=[3]", "the floors are 0 to 2"),
        ("faults[0].kind=loss", "faults[0].loss is required"),
        ("faults[0].kind=partition", "faults[0].floors is required"),
        ("faults[0].one_way=true", "faults[0].one_way applies only"),
        ("building.path=site.obj", 'building.path does not apply to building.kind = "parking"'),
        ('building={kind="mesh"}', "building.path is required"),
        ('building={kind="mesh", path="absent.obj"}', "building.path: no such file"),
        ('building={kind="recording", path=[".", "./"]}', "lists a recording twice"),
        ('building={kind="recording", path=[".", "a.bag"]}', "no such directory or bag"),
        ('building={kind="mesh", path=["a.glb"]}', "not a list"),
    ],
)
def test_bad_value_names_its_key(override, message):
    with pytest.raises(ScenarioError, match=re.escape(message)):
        load_scenario("demo", [override])


def test_paths_are_relative_to_the_file_or_to_the_working_directory(tmp_path, monkeypatch):
    for directory in (tmp_path, tmp_path / "site"):
        directory.mkdir(exist_ok=True)
        (directory / "mesh.obj").touch()
    path = write_scenario(tmp_path / "site", '[building]\nkind = "mesh"\npath = "mesh.obj"\n')
    monkeypatch.chdir(tmp_path)
    assert load_scenario(path).building.path == str(tmp_path / "site" / "mesh.obj")
    overridden = load_scenario(path, ["building.path=mesh.obj"])
    assert overridden.building.path == str(tmp_path / "mesh.obj")


def test_switches_name_journal_entries_that_exist():
    entries = re.findall(r"journal/[\w/-]+\.md", Path(schema.__file__).read_text())
    assert entries
    assert [entry for entry in entries if not (Path(__file__).parents[2] / entry).is_file()] == []


def test_every_key_is_documented():
    """A key that only meshes or recordings take is on the page of each kind that takes it."""

    def list_missing_keys(page, keys):
        manual = (Path(__file__).parents[2] / "docs" / page).read_text()
        return [key for key in keys if not re.search(rf"[`\[]{key}[`\]]", manual)]

    sections = [
        value for value in msgspec.structs.astuple(Scenario()) if isinstance(value, msgspec.Struct)
    ]
    keys = {
        key for section in [Scenario(), Fault(), *sections] for key in section.__struct_fields__
    }
    file_keys = _KEYS_BY_KIND["recording"] - _KEYS_BY_KIND["site"] - {"path"}
    assert list_missing_keys("scenarios.md", keys - file_keys) == []
    assert list_missing_keys("buildings.md", file_keys & _KEYS_BY_KIND["mesh"]) == []
    assert list_missing_keys("recordings.md", file_keys) == []


def test_field_hardware_is_field_with_five_other_keys():
    radio = "radio.frame_bytes=116", "radio.model=walls"
    sensor = "sensor.pose_drift_m=0.02", "sensor.yaw_drift_deg_min=1", "sensor.far_reading=none"
    expected = load_scenario("field", ["name=field-hardware", *radio, *sensor])
    assert load_scenario("field-hardware") == expected


EXPLORING = "swarm.navigation=explore", "swarm.hotspot_drones=0"
LIMITED = *EXPLORING, "swarm.radio_time_s=50"


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        (["tablets=[{entrance=1}]"], r"tablets\[0\].entrance = 1: the entrances are 0 to 0"),
        (["tablets=[{start_s=180}]"], r"tablets\[0\].start_s = 180 must be before duration_s"),
        (['faults=[{target="tablet", tablet=1}]'], "the tablets are 0 to 0"),
        (['faults=[{target="scouts", tablet=0}]'], 'applies only to target = "tablet"'),
        (["building.extra_entrances=[[1, 1, 1]]"], "does not apply"),
        (["sorties=[{at_s=100, drones=9}]"], 'sorties need swarm.navigation = "explore"'),
        ([*EXPLORING, "sorties=[{at_s=9, drones=9}, {at_s=8, drones=9}]"], "after the launch"),
        ([*LIMITED, "sorties=[{at_s=100, drones=3}]"], "needs 3 replicas and a scout"),
        ([*LIMITED, "sorties=[{at_s=100, drones=9, replicas=0}]"], "no earlier sortie is on"),
        ([*LIMITED, "sorties=[{at_s=100, drones=9, replicas=2}]"], "must be 0, or at least 3"),
        ([*EXPLORING, "sorties=[{at_s=9, drones=3000}]"], "at most 2048 drones may join"),
        ([*LIMITED, "sorties=[{at_s=100, drones=4, replicas=4}]"], "leaves no scout"),
        ([*LIMITED, "sorties=[{at_s=100, drones=4000, replicas=3000}]"], "room for only 1"),
        ([*LIMITED, "sorties=[{at_s=100, drones=9}]", "faults=[{at_s=90}]"], "must end before"),
    ],
)
def test_contradictory_incident_keys_are_named(overrides, message):
    with pytest.raises(ScenarioError, match=message):
        load_scenario("demo", overrides)
