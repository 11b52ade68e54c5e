from aiohttp import web
from aiohttp.test_utils import RawTestServer

from pinch.common.config import ClientConfig
from pinch.common.transport.certificates import create_certificate_authority
from pinch.common.transport.client import connect_cluster


async def test_request_that_a_busy_replica_refuses_is_retried():
    responses = [web.Response(status=429, headers={"Retry-After": "0"}), web.Response(body=b"admitted")]

    async def handle_request(request):
        return responses.pop(0)

    async with RawTestServer(handle_request) as server:
        config = ClientConfig(
            [f"127.0.0.1:{server.port}"], "token", create_certificate_authority().certificate_pem
        )
        async with connect_cluster(config) as metadata:
            assert await metadata.send_request("POST", "/v1/runs") == b"admitted"
