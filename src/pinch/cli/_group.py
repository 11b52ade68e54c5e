"""The group of subcommands."""

import importlib
import os
import signal

import click

from pinch.cli._urls import refuse_url_arguments


class LazyGroup(click.Group):
    """Imports only the subcommand that runs, which keeps a worker's start-up time and memory low."""

    is_interrupted = False  # click turns a KeyboardInterrupt into "Aborted!" and status 1.

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except KeyboardInterrupt:
            self.is_interrupted = True
            raise

    def list_commands(self, ctx: click.Context) -> list[str]:
        names = os.listdir(os.path.dirname(__file__))
        return sorted(name.removesuffix(".py") for name in names if name[0].isalpha())

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        # An import may swallow a KeyboardInterrupt, so SIGINT is delivered after it.
        is_raised = signal.getsignal(signal.SIGINT) is signal.default_int_handler
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT] if is_raised else [])
        try:
            command: click.Command = importlib.import_module(f"pinch.cli.{cmd_name}").command
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        command.short_help = command.get_short_help_str(limit=200)  # Wrap it, rather than cut it off.
        refuse_url_arguments(command)
        return command


@click.group(cls=LazyGroup)
@click.version_option(package_name="pinchfs")
def group() -> None:
    """Run unmodified analyses on workers far smaller than their datasets."""
