"""The exception handler of each uvloop event loop that has TLS connections."""

import asyncio
import logging
from typing import Any

logger = logging.getLogger(__name__)


def log_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop reports a TLS connection that closes while it has a record to send as a fatal error."""
    if "SSL protocol" in context["message"] and "the handler is closed" in str(context.get("exception")):
        logger.debug("a TLS connection closed before its last record was sent")
    else:
        loop.default_exception_handler(context)
