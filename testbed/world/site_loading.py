"""Loads a mesh as a site."""

from testbed.world.houses import load_mesh, write_mesh


def load_site(tmp_path, mesh, **keys):
    return load_mesh(write_mesh(tmp_path / "site.obj", mesh), **keys)
