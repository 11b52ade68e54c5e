"""Clients that run beside the load's publishers and readers. A call performs and records one iteration."""

from checker.clients import (
    analyses,
    appends,
    background,
    caches,
    computed,
    deletions,
    exports,
    gateway,
    handles,
    herd,
    mounts,
    overlay,
    patterns,
    pushes,
    scripts,
    shared_agent,
    sources,
    studies,
    tags,
    tokens,
    workers,
)
from checker.workflows import create_client

CLIENTS = {
    "herd": herd.run_herd,
    "caches": caches.read_through_cache_node,
    "shared-agent": shared_agent.run_shared_agent,
    "overlay": overlay.run_overlay_sessions,
    "patterns": patterns.run_patterns,
    "mounts": mounts.run_mount,
    "background": background.run_background_reader,
    "scripts": scripts.run_script,
    "exports": exports.inspect_version,
    "tags": tags.race_tags,
    "tokens": tokens.revoke_token,
    "computed": computed.run_computed_patterns,
    "gateway": gateway.read_through_gateway,
    "pushes": pushes.rerun_mapped_reads,
    "workers": workers.run_faulty_workers,
    "sources": create_client(sources.publish_guarded_source, sources.export_over_another_version),
    "appends": create_client(appends.append_concurrently, appends.import_url, appends.save_results),
    "studies": create_client(studies.run_study),
    "commands": create_client(
        analyses.pin_nested_commands,
        analyses.swallow_nested_failure,
        analyses.kill_background_writer,
        analyses.pass_command_line,
    ),
    "limits": create_client(
        analyses.retry_failed_run, analyses.read_tiny_files, analyses.repeat_large_command
    ),
    "handles": create_client(handles.share_handle, handles.swallow_errors),
    "deletions": create_client(
        deletions.delete_beside_background_reader, deletions.delete_beside_suspended_reader
    ),
}
