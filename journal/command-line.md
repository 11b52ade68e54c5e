# The analysis's command line, and commands inside a run

## The placeholder

**Problem.** Every `{data}` in an argument was replaced. `python -c 'data = 42; print(f"rate {data}")'` printed the mount point,
with status 0, and so did `${data}` in a shell program.

| Option | Why not, or why |
| --- | --- |
| Replace only whole arguments and `--option={data}/x` (not built) | It breaks `sh -c 'cat {data}/x'`, and `glob("{data}/*")` would silently find nothing |
| Replace only before a slash (not built) | `f"{data}/x"` with a variable `data` is the most common form in the docs' own examples |
| `{{data}}` or `\{data}` as the escape (not built) | Both already mean something, to format strings and to regular expressions |
| **Replace unless the context gives it a meaning**, and `--placeholder TEXT` as the escape | Commands that worked keep working |

The context is the adjacent characters, Python's own parser, `shlex` for nested commands, and a table of interpreters. An f-string's
field is replaced if the program has no variable `data`, since it could otherwise only raise `NameError`. The same rule makes it
safe to parse any argument as Python, without knowing the interpreter. Plain arguments import neither `ast` nor `shlex`.

## Quoting

**Problem.** In `~/thesis 2027`, `--results-directory waveform -- sh -c '... > {results}/x'` overwrote `~/thesis`.

| Option | Why not, or why |
| --- | --- |
| Quote the value for its context (not built) | The context is unknowable: `eval`, `ssh`, `make` and a nested `sh -c` parse the text again |
| Refuse such a value in a program's text (not built) | It refuses the first example of the docs, and misses `make OUT={results}` |
| A relative path (not built) | `cd` changes its meaning |
| `/proc/PID/cwd/...` (not built) | It needs access to the launcher, and stored paths would break when the run ends |
| **A permanent symlink to the ancestor that has the character**, named after its target | The value is safe in any quoting, and the same in every run |

The last name stays, since `find`, `rm -r` and `cp -r` treat a symlink unlike a directory. If it has a special character, the user has typed it:
a plain argument gets it as it is, and a program's text is refused. The variables keep the real path, for a container that lacks the symlink.

## Pinning

**Problem.** Inside a run of `study@1`, `pinch cat study/gain.txt` returned the bytes of `study@2`.

`$PINCH_VERSION` alone knows neither the tag that the run was started with nor the other datasets that it has opened. So a command
asks the run's agent, with the request that handles use, and a nested run's agent asks its parent's. The variable is the fallback
when the agent is out of reach. The question is asked by the commands and not by the fetcher that they share, since a publish
inside a run must see the latest version. The request carries the cluster's CA certificate, so a dataset of the same name in another
cluster is not pinned.
