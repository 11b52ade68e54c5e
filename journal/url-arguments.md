# A URL in place of a path

`pinch export study s3://bucket/archive` created a local directory named `s3:` and exited with 0, and `verify` confirmed it. `--output-directory` and
`metadata backup` did the same.

| Option | Result |
| --- | --- |
| A click type that each path parameter declares | A new option that forgets it has the bug again. Several were plain text |
| A check of `sys.argv` | It cannot tell `pinch run`'s options from the analysis's arguments, which may be URLs |
| A second parse with click's parser | The same, since `run` has a parser of its own |
| Wrap the type of every text, path and file parameter when its command is loaded | Chosen. The few that interpret a URL are exempt by name |

The check precedes the inner type, because `Path` collapses `//` and `click.File` truncates its file. It covers `--exclude` too, where a URL with a wildcard
would match nothing and publish what it was meant to leave out. `./s3://bucket` still names the local path.
