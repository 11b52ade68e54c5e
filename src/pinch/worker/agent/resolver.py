"""The process behind `pinch.resolve`, which keeps an event loop and its threads out of the analysis.

Run with `python -m` and a reference, it writes NAME@NUMBER or a Failure to standard output.
"""

import asyncio
import contextlib
import sys

from pinch.common.config import load_client_config
from pinch.common.errors import PinchError
from pinch.model.names import parse_reference
from pinch.worker.agent.admission import AdmissionClient
from pinch.worker.ipc.messages import Failure, encode_packet
from pinch.worker.ipc.settings import AgentSettings


async def resolve_reference(reference: str) -> str | Failure:
    try:
        client = AdmissionClient(AgentSettings(load_client_config(), None, stall_timeout=0), None, None)
        with contextlib.closing(client.metadata) as metadata:
            admission, run_id = await client.get_admission(*parse_reference(reference))
            await metadata.end_run(admission.version.dataset_id, run_id, admission.capability)
    except PinchError as error:
        return Failure.from_error(error)
    return admission.version.label


if __name__ == "__main__":
    sys.stdout.buffer.write(encode_packet(asyncio.run(resolve_reference(sys.argv[1]))))
