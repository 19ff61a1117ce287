"""Text that any XML 1.0 parser accepts. The standard library's writer does not check that."""

import re
from typing import Final

_NON_XML_CHARACTERS: Final = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


def replace_non_xml_characters(text: str) -> str:
    return _NON_XML_CHARACTERS.sub("\ufffd", text)
