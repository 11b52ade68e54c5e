"""A reader's connection to whatever listens at its agent's address."""

import os
import subprocess
import sys

import pytest

from pinch.worker.ipc.channel import AgentLostError, Channel
from tests.support.users import NOBODY_ID

MOCK_AGENT = """
import os, sys
from pinch.worker.ipc.launch import create_listener
from pinch.worker.ipc.messages import PROTOCOL_VERSION, Greeting, encode_packet

os.setuid(int(sys.argv[2]))
listener = create_listener(sys.argv[1])
print(flush=True)
listener.accept()[0].send(encode_packet((0, Greeting(8, 2, None, PROTOCOL_VERSION, b"", False))))
"""


def connect_to_mock_agent(user_id):
    address = f"pinch-test-{os.urandom(8).hex()}"
    command = [sys.executable, "-c", MOCK_AGENT, address, str(user_id)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        return Channel(address)


def test_only_an_agent_of_the_same_user_is_accepted():
    assert connect_to_mock_agent(os.geteuid()).greeting.slot_count == 8
    with pytest.raises(AgentLostError):
        connect_to_mock_agent(NOBODY_ID)
