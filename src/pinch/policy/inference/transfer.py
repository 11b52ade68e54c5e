"""Carries a model over to other files, such as the next subject's, by substituting parts of paths."""

import dataclasses
import re
from collections.abc import Iterator
from posixpath import splitext

from pinch.policy.inference.catalog import Catalog
from pinch.policy.inference.columns import Column, Page, PageCache
from pinch.policy.inference.model import Model
from pinch.policy.inference.source import Source
from pinch.policy.inference.targets import GridTarget, LinearTarget, Target

MAX_SUBSTITUTION_COUNT = 3
MAX_SIBLING_DEPTH = 4
SEPARATORS = re.compile(r"([/_.])")

Substitution = dict[str, str]


def find_substitution(old_path: str, new_path: str) -> Substitution:
    """Return the words that turn one path into the other, or none if the paths are unlike."""
    old_words, new_words = SEPARATORS.split(old_path), SEPARATORS.split(new_path)
    substitution = {old: new for old, new in zip(old_words, new_words, strict=False) if old != new}
    is_valid = (
        len(substitution) <= MAX_SUBSTITUTION_COUNT
        and splitext(old_path)[1] == splitext(new_path)[1]
        and substitute(old_path, substitution) == new_path
    )
    return substitution if is_valid else {}


def substitute(path: str, substitution: Substitution) -> str:
    return "".join(substitution.get(word, word) for word in SEPARATORS.split(path))


def iterate_successors(source: Source, path: str) -> Iterator[Substitution]:
    """Yield the substitution that moves `path`, or a directory above it, to its next sibling."""
    for _ in range(MAX_SIBLING_DEPTH):
        if path and (sibling := source.get_next_sibling(path)):
            yield find_substitution(path, sibling)
        path = path.rpartition("/")[0]


def is_compatible(old: Target, new: Target, has_same_index: bool) -> bool:
    """One index serves two targets only if they are equally long, as two probes of a session are."""
    if isinstance(old, GridTarget) and isinstance(new, GridTarget):
        return len(old.shape) == len(new.shape) and (not has_same_index or old.shape == new.shape)
    if isinstance(old, LinearTarget) and isinstance(new, LinearTarget):
        return bool(old.row_bytes) == bool(new.row_bytes) and (not has_same_index or old.size == new.size)
    return False


def transfer_model(
    catalog: Catalog, cache: PageCache, model: Model, target: Target, substitution: Substitution
) -> tuple[Model, Target] | None:
    """Return the model at the first row of the other files, if they have the same columns and target."""
    path = substitute(target.path, substitution)
    if path == target.path:
        return None
    try:
        columns = {
            column: catalog.find_column(substitute(column.path, substitution), column.name)
            for column in model.get_columns()
            if column.path
        }
        decoder = catalog.get_decoder(path)
        new_target = decoder.find_target(target.name) if decoder else None
    except (LookupError, OSError):
        return None
    row_counts = {column.row_count for column in columns.values()}
    has_same_index = all(column is other for column, other in columns.items())
    if new_target is None or not is_compatible(target, new_target, has_same_index) or len(row_counts) != 1:
        return None
    row_count = row_counts.pop()

    def replace_column(column: Column) -> Column:
        return columns.get(column) or catalog.get_row_numbers(row_count)

    relation, selection, window = model.relation, model.selection, model.window
    factor = 1.0
    if isinstance(target, LinearTarget) and isinstance(new_target, LinearTarget) and target.row_bytes:
        factor = new_target.row_bytes / target.row_bytes
    window = window._replace(
        before=tuple(factor * distance for distance in window.before),
        after=tuple(factor * distance for distance in window.after),
        rounding=window.rounding if factor == 1 else None,
        end_column=window.end_column and replace_column(window.end_column),
    )
    relation = relation._replace(
        columns=tuple(map(replace_column, relation.columns)),
        scale=factor * relation.scale,
        offset=factor * relation.offset,
        lead=window.before[0],
    )
    selection = selection._replace(
        group_column=selection.group_column and replace_column(selection.group_column),
        label=model.labels[0] if model.labels else None,
        filters=tuple(item._replace(column=replace_column(item.column)) for item in selection.filters),
        order_column=selection.order_column and replace_column(selection.order_column),
    )
    new_model = dataclasses.replace(
        model,
        relation=relation,
        selection=selection,
        window=window,
        page=Page(cache, row_count, 0),
        next_rank=0,
        labels=model.labels[:1],
        samples=[],
    )
    return new_model, new_target
