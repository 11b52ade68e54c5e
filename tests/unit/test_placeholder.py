"""In each command, @ marks a {data} that stands for the mount. One that is written out must stay."""

import os
import shlex

import pytest

from pinch.worker.run.placeholder import parse_command

SHELL_COMMANDS = r"""
cat @ @/x --input=@/x if=@/x -I@/x -i@ file://@/x sqlite:///@/x.db @/a:@/b @,x '@/a b' "@/it's" '@/a(1)'
tool --config '{"root": "@"}' --title 'Results for @' '[@/a, @/b]'
python script.py -c @/config.yaml
wc -c @/x
tool '${data}' '{{data}}' '%{data}' '\input{data}' out/{data}.csv {data}.csv result_{data}
sh -c 'cat @/x; cd @ && ls "@"/x <@/y >@/z; echo "in @"; ls {@/a,@/b}; printf "a\n@/x"'
sh -c 'data=@; cat "${data}/x" ${data}/y'
sh -c 'data=1;x=@/y'
python -c 'print("@")'
python -c 'data = np.load("@/x.npy"); print(f"rate {data}", F"{data}/x", {data}, rf"{data}")'
python -c 'print([f"@/sub-{index}" for index in range(3)], "@/sub-{}".format(1))'
python -uc 'for data in open("@/x"): print(f"{data}", f"{{data}}")'
python '-cdata = 1; print(f"{data}")'
python -c 'print((lambda data: f"{data}/x")(1))'
python -c 'from settings import *; print(f"{data}/x")'
python -c 'print("{data}/x".format(data=open("@/y")), "@")'
python -c 'template = "{data}/x"; print(template.format(**values), open("@/y"))'
python -c 'print("{data}".format_map(values), str.format("{data}", data=1))'
python -c 'logger.info("got {data}", data=1); np.savez("@/x", data=np.load("@/y"))'
python -c 'import os; data = 1; print(f"{data} {os.environ["A"]}", t"{data}")'
uv run python3.12 -c 'data = 1; print(f"{data}")' @
awk '{data}' @/x
awk -F , -v root=@ 'NR > 1 {data} END {getline < "@/y"; print "@"}' @/x root=@
awk -f program.awk @
jq '{data}' @/x.json
jq -c --arg root @ '.[] | {data}' @
perl -ne 'print $row{data}, $row->{data}, %{data}; open F, "<@/x"' @
node -e 'const {data} = require("@/x.json"); console.log(`${data}`, {data})' @
ruby -e 'puts "#{data}"; [1].map {data}' @
Rscript -e 'f <- function() {data}; glue("{data}/x"); list.files("@")'
Rscript analysis.R @
"""
NESTED_PROGRAMS = [
    "python - @ <<'END'\ndata = open('@/x').read()  # It's short.\nprint(f'{data}')\nEND\nls @",
    "# It's a comment.\nls @\njq '{data}' \\\n @/x",
    """echo "$(jq '{data}' @/x)" `ls @`""",
]
COMMANDS = [shlex.split(line) for line in SHELL_COMMANDS.strip().splitlines()]
NESTED_PROGRAMS += [f"cd @ && {shlex.join(command)} | cat - @/x" for command in COMMANDS]


def expand_command(command, placeholder=None):
    values = {"data": "@", "url": "@", "results": "@", "data:raw": "/raw"}
    return parse_command(command, placeholder, ["raw"]).expand_placeholders(values)


@pytest.mark.parametrize("name", ["data", "url", "results"])
@pytest.mark.parametrize(
    "words", [*COMMANDS, *(["bash", "-ec", text] for text in NESTED_PROGRAMS)], ids=shlex.join
)
def test_only_paths_are_replaced(words, name):
    expected = [word.replace("data", name) for word in words]
    assert expand_command([word.replace("@", f"{{{name}}}") for word in expected]) == expected


def test_each_placeholder_has_its_own_variable():
    program = (
        'results = open("{data}/x", f"{url}"); print(f"{results} {data:d}", "{results}/y", "{data:raw}")'
    )
    expected = 'results = open("@/x", f"@"); print(f"{results} {data:d}", "@/y", "/raw")'
    assert expand_command(["python", "-c", program]) == ["python", "-c", expected]


def test_value_is_not_searched_for_placeholders():
    template = parse_command(["{results}", "{data}"], None, ["raw"])
    assert template.expand_placeholders({"results": "/{data}", "data": "/{results}"}) == [
        "/{data}",
        "/{results}",
    ]


def test_chosen_placeholder_is_replaced_everywhere_and_alone():
    command = ["{data}", "{url}", "{results}", "a%%.b", "{data:raw}"]
    assert expand_command(command, "%%") == ["{data}", "{url}", "{results}", "a@.b", "/raw"]
    assert expand_command(command, "") == [*command[:4], "/raw"]


@pytest.mark.parametrize("program", [["cat"], ["awk", "1"], ["Rscript", "a.R"], ["sh", "a.sh"]])
def test_work_is_linear_in_the_argument_count(program, monkeypatch):
    calls, get_name = [], os.path.basename
    monkeypatch.setattr(os.path, "basename", lambda path: calls.append(path) or get_name(path))
    command = program + [f"{{data}}/trial {index}.txt" for index in range(300)]
    assert len(parse_command(command, None, []).list_placeholders()) == 300
    assert len(calls) < 20 * len(command)
