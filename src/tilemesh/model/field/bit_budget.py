"""Bounds the size of a view or a delta in fixed-width fields, without dropping a site.

Content is *dense* if its sites exceed the budget with all their columns. Each of its sites then has
a flag for its detail and one for its colour, and omits those that are zero.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import BIT_COUNTS, MAX_SITES, SITE_COUNT
from tilemesh.model.field.site_codes import (
    CODE_MAXIMUMS,
    CODE_MINIMUMS,
    COLOR,
    COLUMN_COUNT,
    DETAIL,
    MASK,
    QUANTIZER_STEPS,
)
from tilemesh.model.kernel import Codes, as_int
from tilemesh.protocol.messages import Quality

COLUMN_BITS: Final = (QUANTIZER_STEPS > 0) * np.array(
    [int(span).bit_length() for span in CODE_MAXIMUMS - CODE_MINIMUMS]
)
"""(kind, column)"""
SITE_BITS: Final = COLUMN_BITS.sum(axis=1)
BUDGET_BITS: Final = MAX_SITES * SITE_BITS.clip(SITE_BITS[Quality.FULL])
"""Both by kind."""
_OPTIONAL_COLUMNS: Final = (DETAIL, COLOR), (COLOR, COLUMN_COUNT)


@compile_kernel
def is_dense(codes: Codes, kind: int) -> bool:
    return bool(np.count_nonzero(codes[:, MASK]) * SITE_BITS[kind] > BUDGET_BITS[kind])


@compile_kernel
def limit_precision(codes: Codes, kind: int) -> bool:
    """Zero the colours, and then the details, that exceed the budget. Return whether any did.

    Level sites have the highest indices and are served first, so their details always fit.
    """
    if not is_dense(codes, kind):
        return False
    required_bits = COLUMN_BITS[kind, :DETAIL].sum() + len(_OPTIONAL_COLUMNS)
    free_bits = BUDGET_BITS[kind] - np.count_nonzero(codes[:, MASK]) * required_bits
    for start, stop in _OPTIONAL_COLUMNS:
        for site in range(SITE_COUNT - 1, -1, -1):
            if codes[site, start:stop].any():
                count = as_int(BIT_COUNTS[codes[site, MASK]]) if start == DETAIL else stop - start
                free_bits -= count * COLUMN_BITS[kind, start]
                if free_bits < 0:
                    codes[site, start:stop] = 0
    return bool(free_bits < 0)
