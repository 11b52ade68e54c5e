"""Finds the placeholders of a command: those of NAMES, and {data:NAME} (journal/command-line.md).

Many languages give such text a meaning of their own. Each occurrence is first renamed, as to {data_N_}, which
keeps a program's syntax and identifies the occurrence after any unquoting. Rules then exclude occurrences.
"""

import itertools
import os
import re
from collections.abc import Iterator
from typing import NamedTuple

from pinch.common.errors import UsageError

NAMES = ("data", "url", "results", "http", "s3")
MARKER = rf"\{{(?:{'|'.join(NAMES)})_(\d+)_\}}"
# An absolute path cannot start after these: ${data}, $hash{data}, \input{data}, #{data}, output/{data}.
NOT_BEFORE_PATH = r"([\w$#%\\\])}.]|->|[^:/]/)\Z"
BEFORE_PATH = r"((^|\s)-\w+|\\[0nt])\Z"  # Exceptions: -I{data}, and \n{data}.
NOT_AFTER_PATH = r"\.?\w|\{"  # {data}.csv
SHELLS = r"(a|ba|da|k|mk|z|t?c|fi)?sh"
# Programs in whose text braces are syntax, with the option that precedes that text.
INLINE_OPTIONS = {
    r"[gmn]?awk|(go)?[jy]q|jaq": None,  # The text is the first operand.
    r"perl[\d.]*|ruby[\d.]*|node(js)?|R|Rscript|julia|octave(-cli)?|matlab|lua[\d.]*|php[\d.]*": (
        r"-[a-z]*[eE]|-[pr]|--eval|--print|-batch"
    ),
}
SPECIAL_CHARACTER = r"[^\w@%+=:,./-]"  # A shell or a string literal may give it a meaning.
PATH_END = r"""[\s;|&<>)]|['"](?=[\s;|&<>),]|$)"""  # Any other quote may continue the path.
PROGRAM_CHARACTER = r"[\s'\"`$;&|<>()]"
HERE_DOCUMENT = r"<<-?\s*['\"]?(\w+)['\"]?[^\n]*\n(.*?)\n\s*\1\b"


class CommandTemplate(NamedTuple):
    words: list[list[str]]  # Each has literal text at the even indexes, and placeholder names between.

    def list_placeholders(self) -> list[str]:
        return [name for pieces in self.words for name in pieces[1::2]]

    def list_paths_after(self, name: str) -> list[str]:
        """Return the text after each {name}: the rest of a plain argument, or of a word in a program."""
        paths = []
        for pieces in self.words:
            for index in (index for index in range(1, len(pieces), 2) if pieces[index] == name):
                is_plain_argument = len(pieces) == 3 and not re.search(SPECIAL_CHARACTER, pieces[0])
                text = pieces[index + 1]
                paths.append(text if is_plain_argument else re.split(PATH_END, text)[0])
        return paths

    def expand_placeholders(self, values: dict[str, str]) -> list[str]:
        """Raise UsageError for a value with a SPECIAL_CHARACTER that is not part of a plain argument."""
        command: list[str] = []
        for pieces in self.words:
            for name in pieces[1::2]:
                if re.search(SPECIAL_CHARACTER, values[name]) and (
                    re.search(PROGRAM_CHARACTER, "".join(pieces[::2])) or awaits_shell_text(command)
                ):
                    raise UsageError(
                        f"{{{name}}} is {values[name]!r}, whose spaces or special characters need quoting in "
                        f'a program\'s text: write "${get_placeholder_variable(name)}" there, or use a '
                        "directory whose name has only letters, digits and the characters _-.,:=+%@"
                    )
            command.append(
                "".join(values[piece] if index % 2 else piece for index, piece in enumerate(pieces))
            )
        return command


def get_placeholder_variable(name: str) -> str:
    """Return the environment variable of {data}, {data:NAME} or {results}."""
    return "PINCH_" + re.sub(r"\W", "_", name).upper()


def awaits_shell_text(earlier_words: list[str]) -> bool:
    """Whether the word after `earlier_words` is the operand of a shell's option -c."""
    has_option = False
    for word in reversed(earlier_words):
        if not word.startswith("-"):
            return has_option and is_shell_name(word)
        has_option |= bool(re.fullmatch(r"-\w*c\w*", word))
    return False


def parse_command(command: list[str], placeholder: str | None, dataset_names: list[str]) -> CommandTemplate:
    """A `placeholder` that the user has chosen is {data} wherever it occurs. Then NAMES are literal."""
    names = [f"data:{name}" for name in dataset_names]
    texts = {f"{{{name}}}": name for name in (names if placeholder is not None else [*NAMES, *names])}
    if placeholder:
        texts[placeholder] = "data"
    pattern = f"({'|'.join(map(re.escape, texts))})"
    words = [re.split(pattern, word) for word in command]
    excluded = set() if placeholder is not None else find_literal_occurrences(words)
    indexes, result = itertools.count(), []
    for first, *rest in words:
        result.append(pieces := [first])
        for text, following_text in zip(rest[::2], rest[1::2], strict=True):
            if next(indexes) in excluded:
                pieces[-1] += text + following_text
            else:
                pieces += [texts[text], following_text]
    return CommandTemplate(result)


def find_literal_occurrences(words: list[list[str]]) -> set[int]:
    """Return the indexes of the occurrences, at the odd indexes of each word, that must stay as they are."""
    excluded: set[int] = set()
    for name in NAMES:
        indexes, marked_words = itertools.count(), []
        for pieces in words:
            marked_words.append(pieces[0])
            for text, following_text in zip(pieces[1::2], pieces[2::2], strict=True):
                index = next(indexes)
                marked_words[-1] += (
                    f"{{{name}_{index}_}}" if text == f"{{{name}}}" else text
                ) + following_text
        if any(f"{{{name}}}" in pieces[1::2] for pieces in words):
            excluded |= {*find_non_paths(marked_words), *find_program_syntax(marked_words, name)}
    return excluded


def iterate_occurrences(text: str) -> Iterator[tuple[int, str, str]]:
    """Yield the index of each marker, and the text before and after it."""
    for match in re.finditer(MARKER, text):
        yield int(match[1]), text[max(match.start() - 32, 0) : match.start()], text[match.end() :]


def find_non_paths(words: list[str]) -> Iterator[int]:
    for word in words:
        for index, before, after in iterate_occurrences(word):
            if (
                (before.endswith("{") and after.startswith("}"))
                or (before and re.search(NOT_BEFORE_PATH, before) and not re.search(BEFORE_PATH, before))
                or re.match(NOT_AFTER_PATH, after)
            ):
                yield index


def find_program_syntax(words: list[str], name: str) -> Iterator[int]:
    inline_indexes, last_operand = set(find_inline_programs(words)), ""
    for position, word in enumerate(words):
        occurrences = list(iterate_occurrences(word))
        if position in inline_indexes:
            for index, before, after in occurrences:
                is_string = before.endswith(("'", '"')) and after.startswith(before[-1])
                if not (is_string or after.startswith("/")) or re.search(r"(@|glue\(\s*['\"])\Z", before):
                    yield index
        elif occurrences and re.search(r"[\s'\"(;]", word):  # Otherwise it is a plain argument.
            indexes = None
            if not is_shell_name(last_operand):
                from pinch.worker.run.python_text import find_python_syntax

                indexes = find_python_syntax(word.removeprefix("-c"), MARKER, name)
            yield from find_shell_syntax(word, name) if indexes is None else indexes
        if not os.path.basename(word).startswith("-"):
            last_operand = word


def find_inline_programs(words: list[str]) -> Iterator[int]:
    """Yield the indexes of the words that are the text of a program in INLINE_OPTIONS."""
    names = list(map(os.path.basename, words))
    for start, word in enumerate(names, 1):
        for program, option in INLINE_OPTIONS.items():
            if re.fullmatch(program, word):
                if option is None:
                    yield from (start + index for index in find_first_operand(word, names[start:]))
                else:
                    yield from (
                        index + 1 for index in range(start, len(names)) if re.fullmatch(option, names[index])
                    )
                return


def find_first_operand(program: str, arguments: list[str]) -> Iterator[int]:
    """Yield the indexes at which awk or jq expects its first operand, unless a file has its program."""
    value_counts = {"--arg": 2, "--argjson": 2, "--slurpfile": 2, "--rawfile": 2, "--indent": 1, "-L": 1}
    if program.endswith("awk"):
        value_counts = {"-F": 1, "-v": 1, "-i": 1}
    position = 0
    while position < len(arguments):
        yield position
        if not re.match("-.", word := arguments[position]) or word in ("-f", "--file", "--from-file"):
            return
        position += 1 + value_counts.get(word, 0)


def is_shell_name(word: str) -> bool:
    return bool(re.fullmatch(SHELLS, os.path.basename(word)))


def find_shell_syntax(text: str, name: str) -> Iterator[int]:
    """Apply the rules to each simple command and here-document of a shell program."""
    import shlex

    for match in re.finditer(HERE_DOCUMENT, text, re.DOTALL):
        yield from find_program_syntax([match[2]], name)
    script = re.sub(r"(?m)^\s*#.*|\\\n", "", re.sub(HERE_DOCUMENT, "", text, flags=re.DOTALL))
    lexer = shlex.shlex(script, posix=True, punctuation_chars="();&|`\n")
    lexer.whitespace, lexer.whitespace_split, lexer.commenters = " \t", True, ""
    try:
        words = list(lexer)
    except ValueError:  # A quote is not closed.
        return
    for is_separator, command in itertools.groupby(words, lambda word: not word.strip("();&|`\n") and word):
        if not is_separator and (command_words := list(command)) != [text]:
            yield from find_program_syntax(command_words, name)
