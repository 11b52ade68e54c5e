"""Tasks, their attempts, and the commit of a study."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from pinch.common.errors import UsageError
from pinch.model.studies import AttemptRequest
from pinch.tools.cluster.administration import call_cluster
from tests.support.exports import export_version
from tests.support.saves import read_tree
from tests.support.studies import Study, format_pinch_command
from tests.support.trees import create_random_bytes, write_tree
from tests.support.waiting import wait_until

FILES = {"a/x": create_random_bytes(5000, 1), "b/x": create_random_bytes(9 << 20, 2), "small": b"text"}


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files(FILES)


@pytest.fixture
def study(cluster, version, tmp_path):
    return Study(cluster, version, tmp_path)


def test_commit_makes_one_version_of_all_results(study, cluster, tmp_path):
    study.run_task("one", "cp -r $D/a $D/small .; mkdir empty; ln -s a/x link; chmod 750 a")
    study.run_task("group/two words", "cp $D/b/x .", "--results-directory", tmp_path / "two")
    study.run_task("group/nothing", "true")
    assert study.get_status()["counts"] == {"running": 0, "succeeded": 3, "failed": 0, "lost": 0}
    assert study.run_pinch("versions", study.name, status=2)
    result = study.call_command("commit", "--expect", 3, "-m", "Figure 2")
    assert result.stdout == f"{study.name}@1\n" and "4 added" in result.stderr
    export_version(cluster, study.name, tmp_path / "export")
    tree = read_tree(tmp_path / "export")
    assert {path: content for path, (_, content) in tree.items()} == {
        **dict.fromkeys(["one", "one/a", "one/empty", "group", "group/two words", "group/nothing"]),
        "one/a/x": FILES["a/x"],
        "one/small": b"text",
        "one/link": "a/x",
        "group/two words/x": FILES["b/x"],
    }
    assert tree["one/a"][0] & 0o777 == 0o750
    [version] = cluster.list_versions(study.name)
    assert (version.file_count, version.size, version.message) == (4, 5004 + (9 << 20), "Figure 2")
    assert (study.get_status()["uncommitted_count"], study.get_status()["last_commit"]) == (0, version.label)
    study.assert_commit_refused(f"since its last commit, {version.label}", "--expect", 3)
    cluster.run_pinch("verify", version.label, tmp_path / "export")


def test_later_commit_replaces_only_the_directories_of_its_tasks(study):
    study.run_task("a", "put 1 old/file kept; seq 3000 > large")
    study.run_task("a-b", "put 1 out")
    study.commit_results("--expect", 2)
    study.run_task("a", "put 2 kept old")
    study.assert_commit_refused("1 task(s)", "--expect", 2)
    study.commit_results("--expect", 1)
    assert study.read_files() == {"a/kept": b"2\n", "a/old": b"2\n", "a-b/out": b"1\n"}


def test_commit_needs_the_count_and_no_unfinished_task(study):
    study.assert_commit_refused("does not exist", "--expect", 1)
    study.run_task("good")
    study.assert_commit_refused("--expect N")
    study.assert_commit_refused("but --expect is 2", "--expect", 2)
    running = study.start_task("running")
    study.assert_commit_refused("running (running)", "--expect", 1)
    study.run_task("bad", "put 1 partial; exit 3", status=3)
    study.run_task("retried", "put 1 out")
    study.run_task("retried", "put 2 out; exit 4", status=4)
    assert study.list_tasks("--failed") == ["bad", "retried"]
    study.assert_commit_refused("3 task(s)", "--expect", 2)
    stderr = study.call_command("commit", "--partial").stderr
    for line in ("omitted bad", "omitted running", "kept an earlier result of retried"):
        assert line in stderr
    assert study.read_files() == {"good/out": b"1\n", "retried/out": b"1\n"}
    study.finish_task(running)
    study.call_command("discard", "--task", "bad", "--task", "retried")
    study.commit_results("--expect", 1)
    assert study.read_files().keys() == {"good/out", "retried/out", "running/out"}


def test_only_the_newest_attempt_records_results(study):
    first = study.start_task("task", "put first out")
    second = study.start_task("task", "put second out")
    assert "attempt 2" in study.finish_task(first, status=74)
    assert study.get_states() == {"task": "running"}
    study.finish_task(second)
    study.commit_results("--expect", 1)
    assert study.read_files() == {"task/out": b"second\n"}


def test_discarded_attempt_exits_with_74_although_a_new_one_has_its_number(study):
    discarded = study.start_task("task", "put discarded out")
    study.run_task("other")
    assert "no task 'typo'" in study.call_command("discard", "--task", "typo", status=2).stderr
    study.call_command("discard")
    assert study.get_states() == {}
    new = study.start_task("task", "put new out")
    study.finish_task(discarded, status=74)
    study.finish_task(new)
    study.commit_results("--expect", 1)
    assert study.read_files() == {"task/out": b"new\n"}


def test_refused_run_is_a_failure_but_supersedes_no_running_attempt(study, tmp_path):
    options = ["--results-directory", tmp_path / "results"]
    running = study.start_task("task", "put 1 out", *options)
    assert "another run" in study.run_task("task", "true", *options, status=2).stderr
    study.finish_task(running)
    assert "not empty" in study.run_task("other", "true", *options, status=2).stderr
    assert study.get_states() == {"other": "failed", "task": "succeeded"}


def test_killed_launcher_fails_its_task_and_leaves_no_log(study, tmp_path):
    study.environment["TMPDIR"] = str(temporary_directory := tmp_path / "tmp")
    temporary_directory.mkdir()
    process = study.start_task("task")
    process.kill()
    study.finish_task(process, status=-9)
    wait_until(lambda: study.get_states() == {"task": "failed"})
    assert os.listdir(temporary_directory) == []


def test_results_that_a_save_would_refuse_fail_the_task(study):
    assert "symlink" in study.run_task("task", "ln -s /etc/hostname link", status=74).stderr
    assert "symlink" in study.call_command("status").stdout
    study.run_task("task", "put 1 out; ln -s out link")


@pytest.mark.parametrize("task", ["", ".", "/a", "a/", "a//b", "../a", "a\nb", " a", "a" * 256, "\udcff"])
def test_invalid_task_name_is_refused(study, task):
    assert "invalid task" in study.run_task(task, status=2).stderr


def test_study_and_task_need_each_other(study, version):
    for option in ("--study", "--task"):
        assert "each other" in study.run_pinch("run", version.label, option, "a", "true", status=2).stderr


def test_task_names_do_not_nest(study):
    study.run_task("a/b")
    for task in ("a", "a/b/c"):
        assert "would nest" in study.run_task(task, f"touch {study.directory}/ran", status=2).stderr
    assert not (study.directory / "ran").exists()
    study.commit_results("--expect", 1)
    study.call_command("discard")
    study.run_task("a/b/c")
    study.assert_commit_refused("would nest", "--expect", 1)
    study.run_pinch("publish", "--base", study.name, "--remove", "a/b", study.name)
    study.commit_results("--expect", 1)
    study.run_task("other")
    study.commit_results("--expect", 1)
    assert study.read_files().keys() == {"a/b/c/out", "other/out"}


def test_one_of_two_concurrent_nesting_tasks_begins(study, cluster):
    def begin_attempt(task_name):
        path = f"/v1/studies/{study.name}/attempts/{os.urandom(16).hex()}"
        try:
            call_cluster(
                lambda client: client.send_request("PUT", path, AttemptRequest(task_name, "")), cluster.config
            )
        except UsageError:
            return False
        return True

    with ThreadPoolExecutor(8) as executor:
        results = list(
            executor.map(begin_attempt, [name for index in range(20) for name in (f"{index}", f"{index}/a")])
        )
    assert [sum(results[index : index + 2]) for index in range(0, 40, 2)] == [1] * 20


@pytest.mark.parametrize("files", [{"a/out": b"edited"}, {"a/added": b"1"}], ids=["edited", "added"])
def test_other_change_in_a_tasks_directory_is_a_conflict(study, tmp_path, files):
    study.run_task("a")
    study.commit_results("--expect", 1)
    source = write_tree(tmp_path / "edit", files | {"README": b"kept"})
    study.run_pinch("publish", source, study.name, "--base", study.name, "--overwrite")
    study.run_task("a", "put 2 out")
    study.assert_commit_refused(f"conflict at {next(iter(files))!r}", "--expect", 1)
    study.commit_results("--expect", 1, "--replace")
    assert study.read_files() == {"a/out": b"2\n", "README": b"kept"}


def test_commit_refuses_a_base_that_lacks_committed_results(study):
    study.run_task("a")
    study.run_pinch("delete", study.commit_results("--expect", 1))
    study.run_task("b")
    study.assert_commit_refused("lacks the committed results of a", "--expect", 1)
    study.run_task("a")
    study.commit_results("--expect", 2)


def test_collection_keeps_exactly_the_pending_and_committed_results(study, cluster):
    def count_large_chunks():
        study.run_pinch("gc", study.name)
        dataset_id = cluster.list_versions(study.name)[0].dataset_id
        files = cluster.find_chunk_files(dataset_id).values()
        return len({path.name for paths in files for path in paths if path.stat().st_size > 100_000})

    study.run_task("committed", "seq 1 50000 > out")
    study.commit_results("--expect", 1)
    running = study.start_task("running", "seq 2 50000 > out")
    for task, start in (("pending", 3), ("pending", 4), ("discarded", 5)):
        study.run_task(task, f"seq {start} 50000 > out")
    study.call_command("discard", "--task", "discarded")
    assert count_large_chunks() == 2
    study.finish_task(running)
    assert count_large_chunks() == 3
    study.commit_results("--expect", 2)
    assert count_large_chunks() == 3
    assert {path: data[:2] for path, data in study.read_files().items()} == {
        "committed/out": b"1\n",
        "running/out": b"2\n",
        "pending/out": b"4\n",
    }


def test_discard_during_a_commit_refuses_it(study):
    for task in ("a", "b"):
        study.run_task(task)
    discard = format_pinch_command("study", "discard", study.name, "--task", "b")
    result = study.commit_interleaved("committing", discard, "--expect", "2")
    assert result.returncode == 2 and "a discard has changed" in result.stderr, result.stderr
    study.run_pinch("gc", study.name)
    study.commit_results("--expect", 1)
    assert study.read_files() == {"a/out": b"1\n"}


def test_result_that_arrives_during_a_commit_stays_pending(study):
    study.run_task("a", "put 1 out")
    rerun = format_pinch_command(*study.create_arguments("a", "put 2 out"))
    assert study.commit_interleaved("committing", rerun, "--expect", "1").returncode == 0
    assert study.read_files() == {"a/out": b"1\n"}
    study.commit_results("--expect", 1)
    assert study.read_files() == {"a/out": b"2\n"}


def test_result_that_is_replaced_and_collected_during_a_commit_is_no_loss(study):
    study.run_task("a", "seq 1 3000 > out")
    rerun = format_pinch_command(*study.create_arguments("a", "put 2 out"))
    collect = format_pinch_command("gc", study.name)
    result = study.commit_interleaved("scanning", f"{rerun} && {collect}", "--expect", "1")
    assert result.returncode == 2 and "run the command again" in result.stderr, result.stderr
    study.commit_results("--expect", 1)
    assert study.read_files() == {"a/out": b"2\n"}


def test_slow_commit_does_not_undo_a_later_one(study):
    study.run_task("a", "put 1 out")
    rerun = format_pinch_command(*study.create_arguments("a", "put 2 out"))
    commit = format_pinch_command("study", "commit", study.name, "--expect", "1")
    result = study.commit_interleaved("committing", f"{rerun} && {commit}", "--expect", "1")
    assert result.returncode == 2 and "another commit" in result.stderr, result.stderr
    assert study.read_files() == {"a/out": b"2\n"}


def test_report_of_a_task_has_the_final_status(study, tmp_path):
    process = study.start_task("task", "true", "--report", tmp_path / "report.json")
    study.call_command("discard")
    study.finish_task(process, status=74)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["exit_status"] == 74 and "discarded" in report["failure"]


def test_report_page_shows_every_task_as_text(study, tmp_path):
    study.run_task("<script>", "cat $D/b/x > /dev/null")
    study.run_task("bad", "exit 3", status=3)
    running = study.start_task("slow")
    page = (tmp_path / study.run_pinch("report", "--study", study.name).stdout.strip()).read_text()
    study.finish_task(running)
    assert "&lt;script&gt;" in page and "<script" not in page
    assert all(
        text in page for text in ("failed, status 3", "slow: running", "All 3 tasks", "90th percentile")
    )
    study.call_command("discard")
    assert "Timeline" not in study.run_pinch("report", "--study", study.name, "-o", "-").stdout
