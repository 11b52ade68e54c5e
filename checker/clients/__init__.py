"""Clients that run beside the load's publishers and readers. A call performs and records one iteration."""

from checker.clients import (
    background,
    exports,
    herd,
    mounts,
    overlay,
    patterns,
    scripts,
    shared_agent,
    tags,
    tokens,
)

CLIENTS = {
    "herd": herd.run_herd,
    "shared-agent": shared_agent.run_shared_agent,
    "overlay": overlay.run_overlay_sessions,
    "patterns": patterns.run_patterns,
    "mounts": mounts.run_mount,
    "background": background.run_background_reader,
    "scripts": scripts.run_script,
    "exports": exports.inspect_version,
    "tags": tags.race_tags,
    "tokens": tokens.revoke_token,
}
