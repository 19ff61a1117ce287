"""Reads the text files that users write by hand."""

from pathlib import Path

from tilemesh.scenario.errors import ScenarioError


def read_text_file(path: Path, max_characters: int) -> str:
    """Return UTF-8 text with LF line ends and without a byte order mark."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(max_characters + 1)
    except OSError as error:
        raise ScenarioError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ScenarioError(f"{path} is not UTF-8 ({error}); save the file as UTF-8") from error
    if len(text) > max_characters:
        raise ScenarioError(f"{path} exceeds the limit of {max_characters:,} characters")
    return text
