"""Starts a run's agent, or joins the shared one."""

from pinch.worker.agent.early_connection import EarlyConnection
from pinch.worker.ipc.launch import AgentHandle, Launch
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.run.spare_agent import fork_agent, spare_agents
from pinch.worker.shared_agent.protocol import launch_shared_run


def start_agent(
    settings: AgentSettings,
    reference: str | None = None,
    memory_descriptor: int | None = None,
    needs_announcement: bool = False,
) -> tuple[AgentHandle, str]:
    """Return the agent and its address. With a `reference`, its admission overlaps the agent's start."""
    launch = Launch(
        settings, reference, memory_descriptor=memory_descriptor, needs_announcement=needs_announcement
    )
    if not spare_agents and (shared := launch_shared_run(launch)):
        return shared
    config = settings.config
    child = (
        spare_agents.pop()
        if spare_agents
        else fork_agent(EarlyConnection(config.metadata_addresses), config.ca_certificate)
    )
    agent = AgentHandle(child.connection, child.stop)
    return agent, agent.launch(launch)
