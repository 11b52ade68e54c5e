"""`pinch doctor`."""

import sys

import click

from pinch.cli._output import print_json
from pinch.model.names import parse_reference, parse_size

STATUS_COLORS = {"ok": "green", "warning": "yellow", "failed": "red"}


@click.command()
@click.argument("reference", metavar="[NAME]", required=False)
@click.option("--cache-budget", metavar="SIZE", help="The budget to check. [default: that of `pinch run`]")
@click.option(
    "--no-mount", is_flag=True, help="Do not check FUSE, which handles, {http} and {s3} do not need."
)
@click.option("--json", "as_json", is_flag=True, help="Print a JSON array.")
def command(reference: str | None, cache_budget: str | None, no_mount: bool, as_json: bool) -> None:
    """Check that runs can work on this machine, and name each remedy.

    It checks the kernel, FUSE, mount namespaces, scratch space, the token and the connection to every node.
    With NAME, the token must grant that dataset. The exit status is 1 if a run would fail.
    """
    from pinch.tools.doctor.cluster import check_cluster
    from pinch.tools.doctor.machine import check_cache, check_history, check_kernel, check_lookahead
    from pinch.tools.doctor.mounts import check_mounts

    dataset_name = None if reference is None else parse_reference(reference)[0]
    findings = [check_kernel()] if no_mount else [check_kernel(), *check_mounts()]
    findings += [
        check_lookahead(),
        check_cache(None if cache_budget is None else parse_size(cache_budget)),
        check_history(),
    ]
    findings += check_cluster(dataset_name)
    if as_json:
        print_json(findings)
    else:
        for finding in findings:
            status = click.style(f"{finding.status:8}", fg=STATUS_COLORS[finding.status])
            click.echo(f"{status}{finding.check}: {finding.detail}")
            if finding.remedy:
                click.echo(f"{'':8}{finding.remedy}.")
    sys.exit(int(any(finding.status == "failed" for finding in findings)))
