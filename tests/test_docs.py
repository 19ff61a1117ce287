"""Links in Markdown files, and references to pages in all text files, must resolve."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
DIRECTORY_NAMES = (
    "benchmarks",
    "docs",
    "examples",
    "experiments",
    "journal",
    "src",
    "testbed",
    "tests",
)
TEXT_SUFFIXES = {".css", ".html", ".js", ".md", ".py", ".toml"}

CODE_BLOCK = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
HEADING = re.compile(r"^#+ (.+)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
PAGE_REFERENCE = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?")


def list_text_files():
    paths = list(ROOT.iterdir())
    for name in DIRECTORY_NAMES:
        paths += (ROOT / name).rglob("*")
    return sorted(path for path in paths if path.suffix in TEXT_SUFFIXES)


def read_prose(path):
    return CODE_BLOCK.sub("", path.read_text(encoding="utf-8"))


def list_anchors(path):
    """Return the fragment identifiers that GitHub derives from the headings of `path`."""
    headings = HEADING.findall(read_prose(path))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_resolvable(base_directory, target):
    name, _, anchor = target.partition("#")
    path = base_directory / name
    return path.exists() and (not anchor or anchor in list_anchors(path))


def test_relative_links_resolve():
    links = [
        (path, path.name + target if target.startswith("#") else target)
        for path in list_text_files()
        if path.suffix == ".md"
        for target in RELATIVE_LINK.findall(read_prose(path))
    ]
    assert links
    assert [link for link in links if not is_resolvable(link[0].parent, link[1])] == []


def test_references_to_docs_and_journal_resolve():
    references = [
        (path, target)
        for path in list_text_files()
        for target in PAGE_REFERENCE.findall(path.read_text(encoding="utf-8"))
    ]
    assert references
    assert [reference for reference in references if not is_resolvable(ROOT, reference[1])] == []
