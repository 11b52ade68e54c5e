"""Signal handlers are replaced only in the main thread."""

import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor

from pinch.common.system.interruption import cancel_on_sigterm


def test_cancel_on_sigterm_keeps_the_handler_in_another_thread():
    async def get_handler():
        with cancel_on_sigterm():
            return signal.getsignal(signal.SIGTERM)

    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with ThreadPoolExecutor(1) as pool:
            assert pool.submit(asyncio.run, get_handler()).result() is signal.default_int_handler
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
