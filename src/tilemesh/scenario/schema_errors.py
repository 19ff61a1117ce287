"""Turns msgspec's validation errors into messages that name the key and suggest a correction."""

import difflib
import re
import typing

import msgspec

from tilemesh.scenario.schema import Scenario


def describe_schema_error(message: str) -> str:
    """Rewrite a msgspec message so that it starts with the key."""
    problem, _, location = message.partition(" - at `$.")
    key = location.removesuffix("`")
    unknown = re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL)
    if key == "faults" and problem.endswith("got `object`"):
        return "faults: expected a list; start each fault with [[faults]], in double brackets"
    if not unknown:
        return f"{key}: {problem.replace('`', '')}{_list_choices(key)}"
    return f"unknown key {key}{'.' if key else ''}{unknown[1]}; {_suggest_key(key, unknown[1])}"


def _suggest_key(key: str, name: str) -> str:
    """Return a hint for the unknown `name` in the table `key`."""
    valid_names = _get_section_type(key).__struct_fields__
    matches = [
        f"{section}.{name}"
        for section, value in msgspec.structs.asdict(Scenario()).items()
        if name in getattr(value, "__struct_fields__", ())
    ]
    if name in Scenario.__struct_fields__:
        matches.append(f"{name} above the first table")
    matches = matches or difflib.get_close_matches(name, valid_names, n=1)
    if matches:
        return f"did you mean {' or '.join(matches)}?"
    return f"valid keys: {', '.join(valid_names)}"


def _get_section_type(key: str) -> type[msgspec.Struct]:
    """Return the struct of the table `key`, which may be optional or an item of a list."""
    annotation = typing.get_type_hints(Scenario).get(key.partition("[")[0], Scenario)
    section_type: type[msgspec.Struct] = (*typing.get_args(annotation), annotation)[0]
    return section_type


def _list_choices(key: str) -> str:
    """Return the values of an enumerated key as a message suffix, or an empty string."""
    section, _, name = key.rpartition(".")
    for field in msgspec.structs.fields(_get_section_type(section)):
        if field.name == name:
            info = msgspec.inspect.type_info(field.type)
            for member in getattr(info, "types", [info]):
                if isinstance(member, msgspec.inspect.LiteralType):
                    return f"; valid values: {', '.join(map(str, member.values))}"
    return ""
