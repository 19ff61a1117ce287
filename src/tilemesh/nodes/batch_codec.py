"""Codes a batch of messages as one bit string, by the messages' type annotations.

    batch   = marker, then per message: a 1 bit, its type and its fields; then a 0 bit
    integer = a unary width class, and the difference from the same field's last value in the batch

Messages of one batch repeat or count up most of their fields, so each costs a few bytes beyond its
payload. No state outlives a batch. Messages enter and leave as MessagePack, whose decoder checks
their values.
"""

from collections.abc import Iterable, Sequence
from typing import Any, Final

import msgspec
from msgspec import inspect

BATCH_MARKER: Final = b"\xc1"
"""No MessagePack value starts with this byte."""
MAX_BATCH_MESSAGE_COUNT: Final = 32

_WIDTHS: Final = (0, 3, 7, 13, 34)
_LENGTH: Final = -1
_FieldPath = tuple[int, ...]


class _Writer:
    def __init__(self) -> None:
        self._bits = self._bit_count = 0
        self._last_values: dict[_FieldPath, int] = {}

    def to_bytes(self) -> bytes:
        return self._bits.to_bytes((self._bit_count + 7) // 8, "little")

    def write_bits(self, value: int, width: int) -> None:
        self._bits |= value << self._bit_count
        self._bit_count += width

    def write_integer(self, path: _FieldPath, value: int) -> None:
        difference = value - self._last_values.get(path, 0)
        self._last_values[path] = value
        code = 2 * difference if difference >= 0 else -2 * difference - 1
        for index, width in enumerate(_WIDTHS):
            if not code >> width:
                self.write_bits((2 * code + 1) << index, index + 1 + width)
                return
        raise ValueError(f"field {path} is {value}; expected at most 32 bits")

    def write_value(self, path: _FieldPath, schema: inspect.Type, value: Any) -> None:
        match schema:
            case inspect.IntType() | inspect.EnumType():
                self.write_integer(path, value)
            case inspect.BoolType():
                self.write_bits(value, 1)
            case inspect.BytesType():
                self.write_integer(path, len(value))
                self.write_bits(int.from_bytes(value, "little"), 8 * len(value))
            case inspect.UnionType():
                index = next(i for i, member in enumerate(schema.types) if _matches(member, value))
                self.write_bits(index, (len(schema.types) - 1).bit_length())
                self.write_value((*path, index), schema.types[index], value)
            case inspect.VarTupleType():
                self.write_integer((*path, _LENGTH), len(value))
                for item in value:
                    self.write_value((*path, 0), schema.item_type, item)
            case inspect.NoneType():
                pass
            case _:
                tags, field_types = _get_layout(schema)
                for index, field_type in enumerate(field_types):
                    self.write_value((*path, index), field_type, value[len(tags) + index])


class _Reader:
    def __init__(self, data: bytes) -> None:
        self._bits, self._bit_count = int.from_bytes(data, "little"), 8 * len(data)
        self._last_values: dict[_FieldPath, int] = {}

    def read_bits(self, width: int) -> int:
        if not 0 <= width <= self._bit_count:
            raise msgspec.DecodeError(f"a field has {width} bits, and {self._bit_count} remain")
        value = self._bits & (1 << width) - 1
        self._bits >>= width
        self._bit_count -= width
        return value

    def read_integer(self, path: _FieldPath) -> int:
        index = min((self._bits & -self._bits).bit_length(), len(_WIDTHS)) - 1
        code = self.read_bits(index + 1 + _WIDTHS[index]) >> index + 1
        value = self._last_values[path] = self._last_values.get(path, 0) + (code >> 1 ^ -(code & 1))
        return value

    def read_value(self, path: _FieldPath, schema: inspect.Type) -> Any:
        match schema:
            case inspect.IntType() | inspect.EnumType():
                return self.read_integer(path)
            case inspect.BoolType():
                return bool(self.read_bits(1))
            case inspect.BytesType():
                length = self.read_integer(path)
                return self.read_bits(8 * length).to_bytes(length, "little")
            case inspect.UnionType():
                index = self.read_bits((len(schema.types) - 1).bit_length())
                if index >= len(schema.types):
                    raise msgspec.DecodeError(f"field {path} has no type with index {index}")
                return self.read_value((*path, index), schema.types[index])
            case inspect.VarTupleType():
                length = self.read_integer((*path, _LENGTH))
                return [self.read_value((*path, 0), schema.item_type) for _ in range(length)]
            case inspect.NoneType():
                return None
            case _:
                tags, field_types = _get_layout(schema)
                return tags + [self.read_value((*path, i), t) for i, t in enumerate(field_types)]


def _matches(schema: inspect.Type, value: Any) -> bool:
    """Return whether `value` is of the union's member `schema`."""
    if value is None or isinstance(schema, inspect.NoneType):
        return value is None and isinstance(schema, inspect.NoneType)
    return not isinstance(schema, inspect.StructType) or schema.tag in (None, value[0])


def _get_layout(schema: inspect.Type) -> tuple[list[Any], Sequence[inspect.Type]]:
    """Return the constant items that start an array of type `schema`, and the others' types."""
    if isinstance(schema, inspect.StructType):
        return [] if schema.tag is None else [schema.tag], [field.type for field in schema.fields]
    if isinstance(schema, inspect.TupleType):
        return [], schema.item_types
    raise TypeError(f"a message cannot have a field of type {schema}")


class BatchCodec:
    def __init__(self, message_union: Any) -> None:
        self._schema = inspect.type_info(message_union)

    def encode_batch(self, payloads: Iterable[bytes]) -> bytes:
        writer = _Writer()
        for payload in payloads:
            writer.write_bits(1, 1)
            writer.write_value((), self._schema, msgspec.msgpack.decode(payload))
        writer.write_bits(0, 1)
        return BATCH_MARKER + writer.to_bytes()

    def decode_batch(self, data: bytes) -> list[bytes]:
        """Arbitrary `data` can only raise `msgspec.DecodeError`."""
        reader, payloads = _Reader(data[len(BATCH_MARKER) :]), list[bytes]()
        while len(payloads) < MAX_BATCH_MESSAGE_COUNT and reader.read_bits(1):
            payloads.append(msgspec.msgpack.encode(reader.read_value((), self._schema)))
        return payloads
