"""Lengthens the timeouts that detect a silent node or disk, by a factor that child processes inherit."""

import math
import os

from pinch.common.errors import UsageError

TIMEOUT_FACTOR_VARIABLE = "PINCH_TIMEOUT_FACTOR"


def scale_timeout(seconds: float) -> float:
    """Only for a timeout on which no guarantee depends, so never for a lease."""
    text = os.environ.get(TIMEOUT_FACTOR_VARIABLE) or "1"
    try:
        factor = float(text)
    except ValueError:
        factor = math.nan
    if not 1 <= factor < math.inf:
        raise UsageError(f"${TIMEOUT_FACTOR_VARIABLE} must be a number of at least 1; got {text!r}")
    return factor * seconds
