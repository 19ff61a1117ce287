"""Undoes what editors and locales do to the text formats."""

import codecs
import re


def convert_to_utf8(text: bytes) -> bytes:
    """Drop a byte order mark and replace invalid bytes, which only names and comments can hold."""
    is_utf16 = text.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return text.decode("utf-16" if is_utf16 else "utf-8-sig", errors="replace").encode()


def replace_decimal_commas(numbers: bytes) -> bytes:
    return re.sub(rb",(?<=\d,)(?=\d)", b".", numbers)
