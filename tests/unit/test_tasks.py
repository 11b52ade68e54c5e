import asyncio
import gc

from pinch.common.transport.tasks import capture_error


async def test_task_that_is_cancelled_before_its_first_step_causes_no_warning(recwarn):
    task = asyncio.create_task(capture_error(asyncio.Event().wait()))
    task.cancel()
    await asyncio.wait([task])
    del task
    await asyncio.sleep(0)
    gc.collect()
    assert [warning for warning in recwarn if "Event.wait" in str(warning.message)] == []
