"""`pinch save`, against a model: inside the PATHs a version is the run's view, and outside unchanged."""

import pytest
from hypothesis import HealthCheck, given, settings

from tests.support.saves import (
    PUBLISH_STEPS,
    RANDOM_FILES,
    Delete,
    Edit,
    Run,
    Save,
    SaveModel,
    generate_steps,
)

FILES = dict.fromkeys(["raw", "stale", "cache/old.parquet", "array/zarr.json", "array/c/0"], b"0\n")
CONFLICT = "conflict at"


def expect_save(task, paths, refusal="", **options):
    return Save(task, paths, refusal=refusal, **options)


def replace_after_conflict(task, paths, **options):
    return [expect_save(task, paths, CONFLICT, **options), expect_save(task, paths, replaces=True, **options)]


def create_rerun(first_script, second_script, path, in_results=False, **options):
    """The rerun's result replaces the first, and is not merged with it."""
    return [
        Run("a", first_script, in_results=in_results),
        Run("b", second_script, in_results=in_results),
        expect_save("a", path, **options),
        *replace_after_conflict("b", path, **options),
    ]


def create_tasks(script, paths, common_path):
    """Tasks that name their own files all succeed. One that names the common directory conflicts."""
    steps = [Run(str(index), script.format(index)) for index in (1, 2)]
    steps += [expect_save("1", paths.format(1)), expect_save("2", common_path, CONFLICT)]
    return [*steps, expect_save("2", paths.format(2)), expect_save("1", paths.format(1))]


def create_continuation(first_script, second_script, path):
    """The second run of one output directory removes or replaces what the first has saved."""
    first_steps = [Run("a", first_script), expect_save("a", path)]
    return [*first_steps, Run("a", second_script), *replace_after_conflict("a", path)]


def create_shared_result(script, *middle_steps):
    """Two tasks have saved `shared`, and the first deletes its copy. That applies only if it is named."""
    return [
        Run("a", f"put 1 own; {script.format(1)}"),
        Run("b", script.format(2)),
        expect_save("a", "own shared"),
        expect_save("b", "shared", replaces=True),
        *middle_steps,
        Run("a", "rm shared; put 1 more"),
        expect_save("a", "own more", replaces=True),
        expect_save("a", "own more shared", CONFLICT),
    ]


SCENARIOS = {
    "F40-fewer-chunks": create_rerun("put 1 new/.zarray new/0 new/1", "put 1 new/.zarray new/0", "new"),
    "F40-disjoint-chunks": create_rerun("put 1 new/.zarray new/0", "put 1 new/.zarray new/1", "new"),
    "F40-inherited-array": create_rerun("put 1 array/c/0 array/c/1", "put 2 array/c/2", "array"),
    "F40-pattern": create_rerun("put 1 array/c/1 array/c/2", "put 1 array/c/1", "array/c/[1-3]"),
    "F40-results": create_rerun("put 1 a b", "put 1 a", "sub-01", True, is_other_dataset=True),
    "F40-empty-results": create_rerun("put 1 a", "true", "sub-01", True),
    "F171-regions": create_tasks("put 0 new/zarr.json new/c/{}", "new/zarr.json new/c/{}", "new"),
    "F286-common-deletion": create_tasks("rm stale; put 1 sub-{}.csv", "stale sub-{}.csv", "."),
    "F286-two-replacements": create_rerun("rm stale; put 1 a.csv", "rm stale; put 1 b.csv", "."),
    "F310-common-cache": create_tasks("rm -r cache; put 1 sub-{}/trials.parquet", "cache sub-{}", "."),
    "F287-tidied-results": [
        Run("a", "put 1 a scratch; touch -d @0 a", in_results=True),
        Run("b", "put 1 b", in_results=True, exit_status=3),
        Edit("a", "chmod -R g+w .; cp a copy; mv copy a; rm scratch"),
        expect_save("a", "new", "scratch: it was removed after the run had ended"),
        expect_save("a", "new", exclusion="scratch"),
        expect_save("b", "other", "has failed with status"),
    ],
    "F313-copy-with-the-same-size-and-time": [
        Run("a", "put 1 a b", in_results=True),
        Edit("a", "echo 2 > ../template; touch -r a ../template; cp -p ../template a; chmod -R g+w ."),
        expect_save("a", "new", "a: it was changed after the run had ended"),
        Edit("a", "echo 1 > a"),
        expect_save("a", "new"),
    ],
    "F315-fewer-parts": create_rerun(
        "put 1 table/t-1.parquet table/t-2.parquet table/t-3.parquet", "put 2 table/t-1.parquet", "table"
    ),
    "F330-corrected-first-part": [
        Run("a", "put 1 alpha=1/subject0.parquet alpha=1/subject1.parquet"),
        expect_save("a", "alpha=1"),
        Run("b", "put 2 alpha=1/subject0.parquet"),
        *replace_after_conflict("b", "alpha=1/subject0.parquet"),
    ],
    "F330-continued-after-a-deletion": [
        Run("a", "rm cache/old.parquet"),
        expect_save("a", "cache"),
        Run("a", "put 1 cache/new.parquet"),
        expect_save("a", "cache"),
    ],
    "F444-deleted-result": create_continuation("put 1 new/old new/kept", "rm new/old", "new"),
    "F444-deleted-result-in-another-dataset": [
        Run("a", "put 1 old kept", in_results=True),
        expect_save("a", "task", is_other_dataset=True),
        Run("a", "put 1 kept new"),
        *replace_after_conflict("a", "task", is_other_dataset=True),
    ],
    "F465-emptied-directory": [
        Run("a", "put 1 new/old"),
        expect_save("a", "new"),
        Run("a", "rm -r new"),
        Run("a", "put 1 new/later"),
        *replace_after_conflict("a", "new"),
    ],
    "F468-result-of-another-task": create_shared_result("put {} shared"),
    "F468-rewritten-and-deleted": [
        Run("a", "put 1 new/old new/kept"),
        expect_save("a", "new"),
        Run("a", "put 2 new/old"),
        Run("a", "rm new/old"),
        *replace_after_conflict("a", "new"),
    ],
    "F485-recreated-array": create_continuation(
        "put 1 new/.zarray new/0 new/1", "rm -r new; put 1 new/.zarray new/0", "new"
    ),
    "F485-file-to-directory": create_continuation("put 1 new", "rm new; put 1 new/a", "new"),
    "F485-directory-to-file": create_continuation("put 1 new/a", "rm -r new; put 1 new", "new"),
    "F487-deleted-version": create_shared_result("put {} shared", Delete(2)),
    "F487-rewritten-result-of-a-deleted-version": [
        Run("a", "put 1 new/old new/kept"),
        expect_save("a", "new"),
        Run("b", "put 1 other"),
        expect_save("b", "other"),
        Delete(2),
        Run("a", "put 2 new/old; rm new/old"),
        *replace_after_conflict("a", "new"),
    ],
    "F490-equal-copies": create_shared_result("cp -p raw shared"),
    "replace-restores-inherited-files": create_rerun(
        "rm -r array/c; put 1 array/zarr.json", "put 1 array/a", "array"
    ),
    "excluded-file-keeps-its-directory": [Run("a", "rm -r array"), expect_save("a", ".", exclusion="*.json")],
    "file-cannot-replace-the-directory-of-an-excluded-file": [
        Run("a", "rm -r array; put 1 array"),
        expect_save("a", "array", "would be no directory", exclusion="*.json"),
        expect_save("a", "array"),
    ],
    "change-outside-every-path": [
        Run("a", "rm stale; put 1 new/a; put 0 raw"),
        expect_save("a", "new/a", "outside every PATH"),
        expect_save("a", "new/a", exclusion="stale"),
    ],
    "symlink-to-a-file-that-is-changed-or-excluded": [
        Run("a", "ln -s raw link; ln -s absent dangling; put 1 new; ln -s new own"),
        expect_save("a", "link dangling own", "it is a symlink to", exclusion="new"),
        Run("b", "put 1 raw"),
        expect_save("b", "raw"),
        expect_save("a", "link dangling own new", "it is a symlink to"),
        expect_save("a", "dangling own new", exclusion="link"),
    ],
    "directory-modes": create_rerun("chmod 700 array", "chmod 750 array; put 1 array/a", "array"),
    **{
        f"kill-while-{step.replace(' ', '-')}": [
            Run("a", "rm -r cache; seq 9000 > new"),
            expect_save("a", "cache new", kill_step=step),
        ]
        for step in PUBLISH_STEPS
    },
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_is_saved_as_the_model_has_it(cluster, tmp_path, name):
    SaveModel(cluster, tmp_path, FILES).apply_steps(SCENARIOS[name])


@settings(max_examples=8, derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
@given(steps=generate_steps())
def test_generated_steps_are_saved_as_the_model_has_them(cluster, tmp_path_factory, steps):
    SaveModel(cluster, tmp_path_factory.mktemp("model"), RANDOM_FILES).apply_steps(steps)
