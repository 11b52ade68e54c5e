"""The command line of `run` and `plan`, which ends with another program's."""

import click

analysis_argument = click.argument(
    "analysis", metavar="[--] COMMAND...", nargs=-1, required=True, type=click.UNPROCESSED
)


class AnalysisCommand(click.Command):
    """Options may precede or follow the first argument. From the second on, every word is an argument."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        options = [parameter for parameter in self.params if isinstance(parameter, click.Option)]
        names_with_value = {name for option in options if not option.is_flag for name in option.opts}
        index, has_reference = 0, False
        while index < len(args) and (word := args[index]) != "--":
            if not word.startswith("-"):
                if has_reference:
                    return super().parse_args(ctx, [*args[:index], "--", *args[index:]])
                has_reference = True
            index += 2 if word in names_with_value else 1
        return super().parse_args(ctx, args)
