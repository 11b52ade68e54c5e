"""Finds the occurrences of the placeholder to which a Python program gives a meaning of its own."""

import ast
import re
import warnings

FORMAT_FUNCTIONS = ("format", "format_map", "vformat")


def find_python_syntax(text: str, marker_pattern: str, variable: str) -> set[int] | None:
    """Return the indexes of those markers of {`variable`}, or None if `text` is not Python."""
    try:
        with warnings.catch_warnings(action="ignore"):
            nodes = list(ast.walk(ast.parse(text.strip())))
    except (SyntaxError, ValueError, RecursionError):
        # The analysis may have a later version of Python.
        has_fields = re.search(r"\b[rR]?[fFt][rR]?['\"]", text) and re.search(
            rf"\b{variable} = |\bimport ", text
        )
        if has_fields and not re.search(r"\bi?python", text):
            return set(map(int, re.findall(marker_pattern, text)))
        return None

    def find_markers(node: ast.AST) -> set[int]:
        is_string = isinstance(node, ast.Constant) and isinstance(node.value, str | bytes)
        return set(map(int, re.findall(marker_pattern, ast.unparse(node)))) if is_string else set()

    indexes: set[int] = set()
    calls = [node for node in nodes if isinstance(node, ast.Call)]
    templates: list[ast.AST] = [template for call in calls for template in list_templates(call, variable)]
    if not all(isinstance(template, ast.Constant) for template in templates):
        # Any string that is not passed straight to a function may reach that call.
        arguments = {argument for call in calls for argument in call.args}
        templates += [node for node in nodes if node not in arguments]
    for template in templates:
        indexes |= find_markers(template)
    # Without such a variable, an f-string's field or a set could only raise NameError.
    if any(may_bind_variable(node, variable) for node in nodes):
        names = (f"{{{node.id}}}" for node in nodes if isinstance(node, ast.Name))
        indexes |= {int(index) for name in names for index in re.findall(marker_pattern, name)}
    return indexes


def list_templates(call: ast.Call, variable: str) -> list[ast.expr]:
    """Return the expressions whose field `variable` the call may fill."""
    keywords = {keyword.arg for keyword in call.keywords}
    if isinstance(call.func, ast.Attribute) and call.func.attr in FORMAT_FUNCTIONS:
        if call.func.attr != "format" or keywords & {variable, None}:
            return [call.func.value, *call.args[:1]]
    elif variable in keywords:  # As in logger.info("{data}", data=1), but not save("{data}/x", data=1).
        return [
            node
            for node in call.args
            if isinstance(node, ast.Constant) and not re.match(r"\{\w+\}/", str(node.value))
        ]
    return []


def may_bind_variable(node: ast.AST, variable: str) -> bool:
    match node:
        case ast.Name():
            return node.id in (variable, "exec", "globals")
        case ast.alias():
            return (node.asname or node.name) in (variable, "*")
        case _:  # A parameter, a definition, or the target of `except` or `case`.
            name = node.arg if isinstance(node, ast.arg) else getattr(node, "name", None)
            return name == variable
