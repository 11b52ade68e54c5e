"""Finds each {data} in a command that stands for the mounted version (journal/command-line.md).

Many languages give that text a meaning of their own. Each occurrence is first renamed to {data_N_}, which
keeps a program's syntax and identifies the occurrence after any unquoting. Rules then exclude occurrences.
"""

import itertools
import os
import re
from collections.abc import Iterator

DATA_PLACEHOLDER = "{data}"
MARKER = r"\{data_(\d+)_\}"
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
HERE_DOCUMENT = r"<<-?\s*['\"]?(\w+)['\"]?[^\n]*\n(.*?)\n\s*\1\b"


def split_command(command: list[str], placeholder: str | None) -> list[list[str]]:
    """Return each word as the pieces between which the mount point belongs.

    A `placeholder` that the user has chosen counts wherever it occurs.
    """
    if placeholder is not None:
        return [word.split(placeholder) if placeholder else [word] for word in command]
    indexes = itertools.count()
    words = [word.split(DATA_PLACEHOLDER) for word in command]
    marked_words = [
        first + "".join(f"{{data_{next(indexes)}_}}{piece}" for piece in rest) for first, *rest in words
    ]
    if not next(indexes):
        return words
    excluded = {*find_non_paths(marked_words), *find_program_syntax(marked_words)}
    indexes, result = itertools.count(), []
    for first, *rest in words:
        result.append(pieces := [first])
        for piece in rest:
            if next(indexes) in excluded:
                pieces[-1] += DATA_PLACEHOLDER + piece
            else:
                pieces.append(piece)
    return result


def has_placeholder(words: list[list[str]]) -> bool:
    return any(len(pieces) > 1 for pieces in words)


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


def find_program_syntax(words: list[str]) -> Iterator[int]:
    for position, word in enumerate(words):
        if not (occurrences := list(iterate_occurrences(word))):
            continue
        earlier_words = [os.path.basename(earlier) for earlier in words[:position]]
        if is_inline_program(earlier_words):
            for index, before, after in occurrences:
                is_string = before.endswith(("'", '"')) and after.startswith(before[-1])
                if not (is_string or after.startswith("/")) or re.search(r"(@|glue\(\s*['\"])\Z", before):
                    yield index
        elif re.search(r"[\s'\"(;]", word):  # Otherwise it is a plain argument.
            if not is_shell_program(earlier_words):
                from pinch.worker.run.python_text import find_python_syntax

                if (indexes := find_python_syntax(word.removeprefix("-c"), MARKER)) is not None:
                    yield from indexes
                    continue
            yield from find_shell_syntax(word)


def is_inline_program(earlier_words: list[str]) -> bool:
    """Whether the word after `earlier_words` is the text of a program in INLINE_OPTIONS."""
    for position, word in enumerate(earlier_words):
        for program, option in INLINE_OPTIONS.items():
            if re.fullmatch(program, word):
                arguments = earlier_words[position + 1 :]
                if option is None:
                    return awaits_program(word, arguments)
                return bool(arguments and re.fullmatch(option, arguments[-1]))
    return False


def awaits_program(program: str, arguments: list[str]) -> bool:
    """Whether the word after these arguments of awk or jq is its first operand, and no file has the text."""
    value_counts = {"--arg": 2, "--argjson": 2, "--slurpfile": 2, "--rawfile": 2, "--indent": 1, "-L": 1}
    if program.endswith("awk"):
        value_counts = {"-F": 1, "-v": 1, "-i": 1}
    position = 0
    while position < len(arguments):
        if not re.match("-.", word := arguments[position]) or word in ("-f", "--file", "--from-file"):
            return False
        position += 1 + value_counts.get(word, 0)
    return position == len(arguments)


def is_shell_program(earlier_words: list[str]) -> bool:
    operands = [word for word in earlier_words if not word.startswith("-")]
    return bool(operands and re.fullmatch(SHELLS, operands[-1]))


def find_shell_syntax(text: str) -> Iterator[int]:
    """Apply the rules to each simple command and here-document of a shell program."""
    import shlex

    for match in re.finditer(HERE_DOCUMENT, text, re.DOTALL):
        yield from find_program_syntax([match[2]])
    script = re.sub(r"(?m)^\s*#.*|\\\n", "", re.sub(HERE_DOCUMENT, "", text, flags=re.DOTALL))
    lexer = shlex.shlex(script, posix=True, punctuation_chars="();&|`\n")
    lexer.whitespace, lexer.whitespace_split, lexer.commenters = " \t", True, ""
    try:
        words = list(lexer)
    except ValueError:  # A quote is not closed.
        return
    for is_separator, command in itertools.groupby(words, lambda word: not word.strip("();&|`\n") and word):
        if not is_separator and (command_words := list(command)) != [text]:
            yield from find_program_syntax(command_words)
