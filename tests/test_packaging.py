import os
import tomllib
import zipfile
from pathlib import Path

from hatchling.build import build_wheel
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from tilemesh._kernel_cache import ensure_cache_directory

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src" / "tilemesh"


def test_wheel_holds_the_weights_the_page_and_the_scenarios(tmp_path, monkeypatch):
    monkeypatch.chdir(ROOT)
    with zipfile.ZipFile(tmp_path / build_wheel(str(tmp_path))) as wheel:
        names = set(wheel.namelist())
        (entry_points,) = (wheel.read(name) for name in names if name.endswith("entry_points.txt"))
    source_names = {
        path.relative_to(PACKAGE.parent).as_posix()
        for path in PACKAGE.rglob("*")
        if path.is_file() and "__pycache__" not in path.parts
    }
    assert {name for name in names if ".dist-info/" not in name} == source_names
    assert names >= {
        "tilemesh/model/weights.npz",
        "tilemesh/viewer/static/index.html",
        "tilemesh/scenario/packaged/demo.toml",
    }
    assert b"tilemesh = tilemesh.cli.main:main" in entry_points


def test_lock_file_satisfies_every_dependency():
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    pins = list(map(Requirement, (ROOT / "requirements.lock").read_text().splitlines()))
    for line in project["dependencies"] + project["optional-dependencies"]["dev"]:
        requirement = Requirement(line)
        versions = [
            specifier.version
            for pin in pins
            if pin.name == canonicalize_name(requirement.name)
            for specifier in pin.specifier
        ]
        assert versions, f"{requirement.name} is not in requirements.lock; run `make lock`"
        assert all(version in requirement.specifier for version in versions), line


def test_read_only_installation_gets_a_private_kernel_cache(monkeypatch):
    monkeypatch.setattr(os, "environ", {"HOME": "/nonexistent"})
    ensure_cache_directory()
    assert "NUMBA_CACHE_DIR" not in os.environ
    monkeypatch.setattr(os, "access", lambda path, mode: mode == os.F_OK)
    ensure_cache_directory()
    assert Path(os.environ["NUMBA_CACHE_DIR"]).stat().st_mode & 0o777 == 0o700
