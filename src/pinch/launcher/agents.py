"""Starts a run's agent, or joins the shared one.

`pinch run` imports this module first, so that the agent's imports run beside its own (journal/launch.md).
"""

import os
import signal
from typing import TYPE_CHECKING

from pinch.system.child import Child

if TYPE_CHECKING:
    from pinch.ipc.launch import AgentHandle
    from pinch.ipc.settings import AgentSettings


_spare_agents: list[Child] = []


def fork_spare_agent() -> None:
    """Fork the process that `start_agent` will use."""

    def main(owner_descriptor: int) -> None:
        from pinch.agent.process import run_private_agent

        run_private_agent(owner_descriptor)

    _spare_agents.append(Child(main))


def start_agent(settings: "AgentSettings", reference: str | None = None) -> tuple["AgentHandle", str]:
    """Return the agent and its address. With a `reference`, its admission overlaps the agent's start."""
    from pinch.ipc.launch import AgentHandle, Launch
    from pinch.shared_agent.protocol import launch_shared_run

    launch = Launch(settings, reference)
    if shared := launch_shared_run(launch):
        for child in _spare_agents:
            os.kill(child.pid, signal.SIGKILL)
            child.stop()
        _spare_agents.clear()
        return shared
    if not _spare_agents:
        fork_spare_agent()
    child = _spare_agents.pop()
    agent = AgentHandle(child.connection, child.stop)
    return agent, agent.launch(launch)
