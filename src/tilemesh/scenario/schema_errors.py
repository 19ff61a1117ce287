"""Turns msgspec's validation errors into messages that name the key and suggest a correction."""

import difflib
import re
import typing

import msgspec

from tilemesh.scenario.schema import Scenario


def describe_schema_error(message: str, root: type[msgspec.Struct] = Scenario) -> str:
    """Rewrite a msgspec message about a file of the type `root`, so that it starts with the key."""
    problem, _, location = message.partition(" - at `$.")
    key = location.removesuffix("`")
    unknown = re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL)
    if key == "faults" and problem.endswith("got `object`"):
        return "faults: expected a list; start each fault with [[faults]], in double brackets"
    if missing := re.fullmatch(r"Object missing required field `(.*)`", problem):
        return f"missing key {key}{'.' if key else ''}{missing[1]}"
    if not unknown:
        return f"{key}: {problem.replace('`', '')}{_list_choices(root, key)}"
    return (
        f"unknown key {key}{'.' if key else ''}{unknown[1]}; {_suggest_key(root, key, unknown[1])}"
    )


def _suggest_key(root: type[msgspec.Struct], key: str, name: str) -> str:
    """Return a hint for the unknown `name` in the table `key`."""
    valid_names = _get_section_type(root, key).__struct_fields__
    matches = [
        f"{section}.{name}"
        for section in root.__struct_fields__
        if name in getattr(_get_section_type(root, section), "__struct_fields__", ())
        and typing.get_origin(typing.get_type_hints(root)[section]) is not tuple
    ]
    if name in root.__struct_fields__:
        matches.append(f"{name} above the first table")
    matches = matches or difflib.get_close_matches(name, valid_names, n=1)
    if matches:
        return f"did you mean {' or '.join(matches)}?"
    return f"valid keys: {', '.join(valid_names)}"


def _get_section_type(root: type[msgspec.Struct], key: str) -> type[msgspec.Struct]:
    """Return the struct of the table `key`, which may be optional or an item of a list."""
    annotation = typing.get_type_hints(root).get(key.partition("[")[0], root)
    section_type: type[msgspec.Struct] = (*typing.get_args(annotation), annotation)[0]
    return section_type


def _list_choices(root: type[msgspec.Struct], key: str) -> str:
    """Return the values of an enumerated key as a message suffix, or an empty string."""
    section, _, name = key.rpartition(".")
    for field in msgspec.structs.fields(_get_section_type(root, section)):
        if field.name == name:
            info = msgspec.inspect.type_info(field.type)
            for member in getattr(info, "types", [info]):
                if isinstance(member, msgspec.inspect.LiteralType):
                    return f"; valid values: {', '.join(map(str, member.values))}"
    return ""
